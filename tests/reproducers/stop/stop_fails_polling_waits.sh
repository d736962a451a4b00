#!/bin/bash
# A `wait` that began before its job succeeded must return 0, also if `stop` follows the job's end.
# With 256 open files the root makes clients beyond 85 poll. CONTROL=1 starts 40 instead of 120.
source "$(dirname "$0")/../support/common.sh"
(ulimit -n 256 && "$BANYAN" start --tree a.tree --local-nodes 2 --ppn 1) || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 sh -c 'until [ -e finish ]; do sleep 0.1; done') || exit 2
client_count=120; [ -n "$CONTROL" ] && client_count=40
for ((index = 0; index < client_count; ++index)); do
  { timeout 20 "$BANYAN" wait --tree a.tree "$job_id" 2>>errors.txt; echo $? >>statuses.txt; } &
  sleep 0.02
done
sleep 2; touch finish
until "$BANYAN" jobs --tree a.tree | grep -q finished; do ((SECONDS < 20)) || exit 2; sleep 0.1; done
"$BANYAN" stop --tree a.tree || exit 2
wait
failure_count=$(grep -cvx 0 statuses.txt)
echo "$failure_count of $client_count waits for a successful job failed: $(head -1 errors.txt)"
[ "$failure_count" = 0 ] || exit 1
