#!/bin/bash
# After `stop`, `wait` must find every confirmed result in the event log, also if the root is a successor. The log's file system
# stalls while the last members end, and resumes 8 s after `stop` has begun. CONTROL=1 omits the failover.
source "$(dirname "$0")/../support/disk.sh"
get_root_pid() { "$BANYAN" status --tree disk/a.tree --json | grep -oP '"root_pid":\K\d+'; }
"$BANYAN" start --tree disk/a.tree --local-nodes 3 --ppn 4 || exit 2
root_pid=$(get_root_pid) || exit 2
if [ -z "$CONTROL" ]; then
  kill -KILL "$root_pid"
  wait_until grep -q root_recovered disk/a.tree.log
  root_pid=$(get_root_pid) || exit 2
fi
job_ids=$("$BANYAN" run --tree disk/a.tree --detach --output none --members 12 -n 12 \
  sh -c 'until [ -e released ]; do sleep 0.02; done') || exit 2
fsfreeze --freeze disk && touch released || exit 2
xargs timeout 10 "$BANYAN" wait --tree disk/a.tree <<<"$job_ids" || exit 2
"$BANYAN" stop --tree disk/a.tree 2>stop.err & stop_pid=$!
wait_for_exit 8 "$root_pid"
grep ^State "/proc/$root_pid/status"
fsfreeze --unfreeze disk
wait $stop_pid; stop_status=$?
wait_until has_exited "$root_pid"
echo "stop gave status $stop_status and the message '$(cat stop.err)'; the log has $(grep -c job_finished disk/a.tree.log) of 12 results"
xargs "$BANYAN" wait --tree disk/a.tree <<<"$job_ids" 2>/dev/null || exit 1
