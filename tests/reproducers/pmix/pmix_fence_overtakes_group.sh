#!/bin/bash
# All ranks call PMIx_Group_construct_nb and then PMIx_Fence. Rank 1 is late for both, and rank 0's fence succeeds before
# rank 1 has entered it. CONTROL=1 uses the blocking PMIx_Group_construct.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps "${LIBRARY:-system}"
step=start_group; [ "$CONTROL" = 1 ] && step=construct_group
"$BANYAN" run --time-limit 15 --local-nodes 2 --ppn 2 ./pmix_steps init 1/sleep:1 "$step:all:0,1,2,3" 1/sleep:2 1/print:enters 1/sleep:0.5 \
  fence:0,1,2,3:fence sleep:1 finalize >output 2>&1
cat output
grep -q 'rank 1 enters' output || exit 2
! sed '/rank 1 enters/q' output | grep -q 'rank 0 fence status=0' || exit 1
[ "$(grep -c 'fence status=0' output)" = 4 ]
