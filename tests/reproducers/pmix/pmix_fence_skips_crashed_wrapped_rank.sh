#!/bin/bash
# Rank 1's program is killed, and its wrapper runs 3 s longer. The others' next fence returns PMIX_SUCCESS on every
# node, although rank 1 never entered it. CONTROL=1 makes the wrapper exit at once.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
"$BANYAN" run --time-limit 30 --local-nodes 2 --ppn 2 sh -c "./pmix_steps init fence 1/kill sleep:1 fence::after_crash finalize
  status=\$?; sleep $([ "$CONTROL" = 1 ] && echo 0 || echo 3); exit \$status" >output 2>&1
sort output
grep -q 'rank 1' output || exit 2
success_count=$(grep -c 'after_crash status=0$' output)
echo "$success_count of 3 ranks got PMIX_SUCCESS from a fence that rank 1 never entered; expected 0"
[ "$success_count" = 0 ]
