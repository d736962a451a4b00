#!/bin/bash
# Every rank calls PMIx_Group_construct_nb and then PMIx_Fence, and rank 1 is late. Rank 0's fence is paired with the
# others' group operation: it succeeds before rank 1 has entered, and rank 1's key is missing.
# CONTROL=1 uses the blocking PMIx_Group_construct.
. "$(dirname "$0")/../support/common.sh"
cc -w "$PROGRAMS/mpi/pmix_group_steps.c" $(pkg-config --cflags --libs pmix) -o steps || exit 2
[ "$CONTROL" = 1 ] && construct_step=construct || construct_step=start_construct
"$BANYAN" run --time-limit 20 --local-nodes 2 --ppn 2 ./steps init fence:first 1/sleep:1 $construct_step 1/sleep:2 1/put \
  1/print:enters fence:second 0/get:1 sleep:1 finalize >output 2>&1
cat output
grep -q 'rank 0 second status=0' output && grep -q 'rank 1 enters' output || exit 2
grep -m 1 -e 'rank 0 second' -e 'rank 1 enters' output | grep -q enters && grep -q 'rank 0 get status=0' output
