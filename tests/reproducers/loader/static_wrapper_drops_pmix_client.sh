#!/bin/bash
# A statically linked wrapper replaces LD_PRELOAD, so its program silently gets libpmix's client, and reads a replaced value
# after a fence. The job must read the new value, or fail and name the cause. CONTROL=1 links the wrapper dynamically.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
echo '#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) { setenv("LD_PRELOAD", "libm.so.6", 1); return execv(argv[1], argv + 1); }' >wrapper.c
cc wrapper.c $(is_control || echo -static) -o wrapper || exit 2
"$BANYAN" run --local-nodes 2 -n 2 --time-limit 60 ./wrapper ./pmix_calls \
  0/commit:key:old fence 1/get:0.0:key fence 0/commit:key:new fence 1/get:0.0:key >output 2>&1
exit_status=$?
cat output
case $exit_status in
  0) grep -q 'get:0.0:key status=0 new' output ;;
  125) ! is_control && grep -q "has removed banyan's entry from LD_PRELOAD" output ;;
  *) fail_setup "status $exit_status" ;;
esac
