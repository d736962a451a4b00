#!/bin/bash
# `run --tree --log` must have the events of a member that finished before other jobs rotated the tree's log twice.
# The long --job-name only shortens the test. CONTROL=1 runs 10 other jobs.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 4 || exit 2
"$BANYAN" run --tree a.tree --members 2 -n 2 --log run.log --time-limit 200 \
  sh -c '[ {member} = 0 ] || { touch started; until [ -e finish ]; do sleep 0.1; done; }' & run_pid=$!
timeout 20 sh -c 'until [ -e started ]; do sleep 0.1; done' || exit 2
member_count=2500; [ -n "$CONTROL" ] && member_count=10
"$BANYAN" run --tree a.tree --job-name "$(printf %02000d 0)" --members $member_count -n $member_count true 2>/dev/null || exit 2
touch finish
wait $run_pid || exit 2
result_count=$(grep -c job_finished run.log)
echo "status 0; the log has $result_count of 2 results"
[ "$result_count" = 2 ] || exit 1
