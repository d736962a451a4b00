#!/bin/bash
# Under banyan, a C++ program that exhausts its memory limit cannot throw std::bad_alloc, and exits with 127
# before its handler saves anything. It needs no MPI. CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/cross_job.sh"
cat >forecast.cpp <<'END'
#include <cstdio>
#include <forward_list>
#include <new>
int main() {
  try {
    for (std::forward_list<int> particles;;) particles.push_front(0);
  } catch (const std::bad_alloc&) {
    std::puts("saved the state");
  }
}
END
c++ -O1 forecast.cpp -o forecast || fail_setup "cannot compile"
command=(sh -c 'ulimit -v 200000 && exec ./forecast')
"${command[@]}" >/dev/null || fail_setup "the program fails without banyan"
"$BANYAN" run -n 1 --time-limit 60 $([ "$CONTROL" = 1 ] && echo --pmix-client system) "${command[@]}"
status=$?
echo "exit status $status"
[ $status = 0 ]
