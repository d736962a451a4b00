#!/bin/bash
# Normal exits on one node postpone the background completion of a streamed table on all nodes beyond its 10 s limit.
# A loss of 16 nodes 20 s after the fence therefore still loses values and ends the job.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_staggered_exits
interval_ms=500; [ "$CONTROL" = 1 ] && interval_ms=0
timeout 100 "$BANYAN" run --spawn local --hosts 'n0:1,n1:64,n[2-63]:1' --on-failure continue --fence-data stream \
  ./fence_staggered_exits $interval_ms >output 2>&1
status=$?; cut -c1-300 output; echo "exit status $status"
grep -q 'all values are readable' output && exit 0
grep -q lost output || exit 2
echo "BUG: rank 0 was ended or could not read every value"; exit 1
