#!/bin/bash
# Ranks 0 and 2 each start two nonblocking fences. Both succeed at once, although ranks 1 and 3 enter only 3 s later.
# CONTROL=1 starts one fence.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
"$BANYAN" run --time-limit 20 --local-nodes 2 --ppn 2 ./pmix_steps init 1,3/sleep:2.5 1,3/print:will_enter 1,3/sleep:0.5 start_fence:first \
  $([ "$CONTROL" = 1 ] || echo start_fence:second) 0,2/sleep:3 sleep:1 finalize >output 2>&1
cat output
grep -q will_enter output || exit 2
early_count=$(sed '/will_enter/q' output | grep -c 'status=0$')
echo "$early_count fences succeeded before ranks 1 and 3 had entered any; expected 0"
[ "$early_count" = 0 ]
