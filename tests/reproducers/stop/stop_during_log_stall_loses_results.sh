#!/bin/bash
# After `stop`, `wait` must find every confirmed result in the event log. The log's file system
# stalls while the last members end, and resumes once `stop` has exited or blocks in its removal of the tree file.
# CONTROL=1 resumes it just before `stop`.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree disk/a.tree --local-nodes 3 --ppn 4 || exit 2
root_pid=$("$BANYAN" status --tree disk/a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
job_ids=$("$BANYAN" run --tree disk/a.tree --detach --output none --members 12 -n 12 \
  sh -c 'until [ -e released ]; do sleep 0.02; done') || exit 2
fsfreeze --freeze disk && touch released || exit 2
xargs timeout 10 "$BANYAN" wait --tree disk/a.tree <<<"$job_ids" || exit 2
[ -z "$CONTROL" ] || fsfreeze --unfreeze disk
"$BANYAN" stop --tree disk/a.tree 2>stop.err & stop_pid=$!
has_stop_answer() { has_exited $stop_pid || grep -qs '^State:.D' /proc/$stop_pid/status; }
wait_until has_stop_answer
[ -n "$CONTROL" ] || fsfreeze --unfreeze disk
wait $stop_pid; stop_status=$?
wait_until has_exited "$root_pid"
echo "stop gave status $stop_status and the message '$(cat stop.err)'; the log has $(grep -c job_finished disk/a.tree.log) of 12 results"
xargs "$BANYAN" wait --tree disk/a.tree <<<"$job_ids" || exit 1
