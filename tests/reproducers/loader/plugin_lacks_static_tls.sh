#!/bin/bash
# A C++ program uses std::call_once, and then opens a plugin that is compiled with
# -ftls-model=initial-exec and uses it too. CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/two_users.sh"
cat >plugin.cpp <<'END'
#include <mutex>
extern "C" int get_answer() {
  static std::once_flag flag;
  static int answer;
  std::call_once(flag, [] { answer = 42; });
  return answer;
}
END
cat >model.cpp <<'END'
#include <dlfcn.h>
#include <cstdio>
int main() {
  try { throw 1; } catch (int) {}  // uses the thread-local storage of libstdc++
  if (dlopen("./plugin.so", RTLD_NOW) == nullptr) return std::puts(dlerror()), 1;
  std::puts("finished");
}
END
c++ -O2 -shared -fPIC -ftls-model=initial-exec plugin.cpp -o plugin.so && c++ -O2 model.cpp -o model || exit 2
./model >/dev/null || exit 2
"$BANYAN" run ${CONTROL:+--pmix-client system} -n 1 ./model || exit 1
