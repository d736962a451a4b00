#!/bin/bash
# Rank 1 is killed while its local peer, rank 0, waits in PMIx_Group_construct. That call never returns.
# CONTROL=1 kills rank 1 one second before the others' calls.
. "$(dirname "$0")/../support/common.sh"
cc -w "$PROGRAMS/mpi/pmix_group_steps.c" $(pkg-config --cflags --libs pmix) -o steps || exit 2
[ "$CONTROL" = 1 ] && delay_step=0,2,3/sleep:1 || delay_step=1/sleep:1
"$BANYAN" run --time-limit 13 --on-failure continue --local-nodes 2 --ppn 2 ./steps init fence:first $delay_step 1/kill \
  construct finalize >output 2>&1
sort output
[ "$(grep -c 'first status=0' output)" = 4 ] || exit 2
error_count=$(grep -c 'construct status=-' output)
echo "PMIx_Group_construct returned an error on $error_count of 3 survivors within 11 s of the death"
[ "$error_count" = 3 ]
