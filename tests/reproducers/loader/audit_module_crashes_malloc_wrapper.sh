#!/bin/bash
# Any program crashes under banyan if a library that it links or preloads wraps malloc and has a thread-local
# variable of the default kind (global-dynamic), as glibc's memusage does. It needs no MPI. CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/cross_job.sh"
cat >counter.c <<'END'
#include <stddef.h>
void* __libc_malloc(size_t size);
static __thread size_t allocated_size;
size_t get_allocated_size(void) { return allocated_size; }
void* malloc(size_t size) {
  allocated_size += size;
  return __libc_malloc(size);
}
END
cat >forecast.c <<'END'
#include <stdio.h>
size_t get_allocated_size(void);
int main(void) {
  puts("started");
  return get_allocated_size() == 0;
}
END
cc -O1 -shared -fPIC counter.c -o libcounter.so && cc forecast.c -L. -lcounter -Wl,-rpath,"$PWD" -o forecast || fail_setup "cannot compile"
ulimit -c 0
has_bug=0
run_case() {
  "$@" >/dev/null 2>&1 || fail_setup "$* fails without banyan"
  "$BANYAN" run -n 1 --time-limit 60 $([ "$CONTROL" = 1 ] && echo --pmix-client system) "$@" >/dev/null 2>&1
  local status=$?
  echo "$*: exit status $status"
  [ $status = 0 ] || has_bug=1
}
run_case ./forecast
run_case env LD_PRELOAD="$PWD/libcounter.so" ls /
command -v memusage >/dev/null && run_case memusage ls /
exit $has_bug
