#!/bin/bash
# banyan_abort after banyan_finalize ends only its caller: the other ranks run on, and below a wrapper the status is 0.
# CONTROL=1 aborts before banyan_finalize.
. "$(dirname "$0")/../support/common.sh"
cat >rank.c <<'C'
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  if (info.rank != 0 || !atoi(argv[1])) banyan_finalize();
  if (info.rank == 0) banyan_abort(7, "invalid result");
  sleep(4);
  puts("rank 1 has run on");
}
C
compile_source rank.c rank
"$BANYAN" run --local-nodes 2 -n 2 --on-failure abort --time-limit 30 sh -c "./rank ${CONTROL:-0}; true" >output 2>&1 </dev/null
status=$?
cat output; echo "status $status"
[ $status = 7 ] && ! grep -q 'run on' output
