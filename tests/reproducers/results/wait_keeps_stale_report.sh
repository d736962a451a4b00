#!/bin/bash
# A `wait --report` that fails must not leave an earlier job's report of success.
# CONTROL=1 kills the job instead of the root and the daemon.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 true) || exit 2
"$BANYAN" wait --tree a.tree --report report.json "$job_id" || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 sh -c 'echo $BANYAN_DAEMON_PID >daemon.pid; exec sleep 20') || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
timeout 20 "$BANYAN" wait --tree a.tree --report report.json "$job_id" & wait_pid=$!
sleep 1
[ -s daemon.pid ] || exit 2
if [ -n "$CONTROL" ]; then "$BANYAN" kill --tree a.tree "$job_id"; else kill -KILL "$root_pid" "$(cat daemon.pid)"; fi
wait $wait_pid; exit_status=$?
echo "wait: status $exit_status; report: $(grep -s exit_status report.json)"
[ $exit_status != 0 ] || exit 2
! grep -qs '"exit_status": 0' report.json
