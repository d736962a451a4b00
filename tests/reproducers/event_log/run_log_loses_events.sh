#!/bin/bash
# `run --tree --log` must have its run's events, also if other jobs rotate the tree's log meanwhile.
# The long --job-name only shortens the test; about 22,000 jobs with short names do the same. CONTROL=1 runs 10 other jobs.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 4 || exit 2
"$BANYAN" run --tree a.tree -n 1 --retries 1 --log run.log --time-limit 28 \
  sh -c '[ $BANYAN_RETRY_COUNT = 1 ] || exit 3; touch started; until [ -e finish ]; do sleep 0.1; done' & run_pid=$!
timeout 5 sh -c 'until [ -e started ]; do sleep 0.1; done' || exit 2
member_count=2500; [ -n "$CONTROL" ] && member_count=10
"$BANYAN" run --tree a.tree --job-name "$(printf %02000d 0)" --members $member_count -n $member_count true 2>/dev/null || exit 2
touch finish
wait $run_pid || exit 2
event_types=$("$BANYAN" log run.log | awk '{print $2}' | xargs)
echo "status 0; events: $event_types"
[ "$event_types" = "job_started job_retried job_started job_finished" ] || exit 1
