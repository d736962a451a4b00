#!/bin/bash
# 120 ranks of a libbanyan program have a hard limit of 1,024 open files, which is 8 per rank plus 64. The job is admitted, and fails with
# EMFILE after most ranks have started. It must run. CONTROL=1 has 119 ranks.
# CPUs: 4
. "$(dirname "$0")/../support/common.sh"
echo '#include <banyan.h>
#include <stdio.h>
int main(void) { puts("started"); fflush(stdout); return banyan_init() || banyan_fence(0, 0) || banyan_finalize(); }' >model.c
compile_source model.c model
[ "$CONTROL" = 1 ] && rank_count=119 || rank_count=120
(ulimit -n 1024; "$BANYAN" run --local-nodes 1 --ppn $rank_count --time-limit 30 --output log.%t ./model </dev/null) && exit 0
exit 1
