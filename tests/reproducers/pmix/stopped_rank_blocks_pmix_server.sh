#!/bin/bash
# Rank 0 is stopped while it waits for a value of 8 MiB. Its node's banyan-pmix then serves nobody: rank 1's fence with a
# dead rank never returns. CONTROL=1 makes the value 8 bytes.
. "$(dirname "$0")/../support/mpi.sh"
cc -w "$PROGRAMS/mpi/pmix_large_values.c" $(pkg-config --cflags --libs pmix) -o large_values || exit 2
[ "$CONTROL" = 1 ] && size=8 || size=8388608
# SIGKILL, because the time limit would continue rank 0.
timeout --signal KILL 15 "$BANYAN" run --on-failure continue --local-nodes 2 --ppn 2 ./large_values stopped_reader $size >output 2>&1
cat output
grep -q 'rank 1 enters' output || exit 2
grep -q 'rank 1 fence status=-' output && exit 0
echo "rank 1's fence did not return within 11 s of rank 3's death"
exit 1
