#!/bin/bash
# Once the tree is lost, `wait` must take a status from the event log, also after `stop` has removed the dead tree's file.
# CONTROL=1 omits the `stop`.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 --output daemon.pid printenv BANYAN_DAEMON_PID) || exit 2
"$BANYAN" wait --tree a.tree "$job_id" || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
kill -KILL "$(cat daemon.pid)" "$root_pid" || exit 2
[ -n "$CONTROL" ] || "$BANYAN" stop --tree a.tree || exit 2
"$BANYAN" log --tree a.tree | grep "job_finished .*$job_id" || exit 2
"$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
echo "wait returned $wait_status"
[ $wait_status = 0 ] || exit 1
