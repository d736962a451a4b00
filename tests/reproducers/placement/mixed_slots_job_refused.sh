#!/bin/bash
# Hosts a:4,b:2,c:4. A job of 6 ranks waits, and host a dies. b and c still have 6 slots, so the job must run.
# CONTROL=1: the same slots in the order a:4,b:4,c:2.
source "$(dirname "$0")/../support/common.sh"
hosts=a:4,b:2,c:4; [ -n "$CONTROL" ] && hosts=a:4,b:4,c:2
"$BANYAN" start --tree a.tree --spawn local --hosts $hosts || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree --exclude b,c -n 1 printenv BANYAN_DAEMON_PID) || exit 2
"$BANYAN" run --tree a.tree --detach -n 10 sleep 2 >/dev/null || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 6 true) || exit 2
kill -KILL "$daemon_pid"
timeout 60 "$BANYAN" wait --tree a.tree "$job_id"; queued_status=$?
timeout 60 "$BANYAN" run --tree a.tree -n 6 true || exit 2
echo "the queued job has status $queued_status; the same job, submitted again, has status 0"
[ $queued_status = 0 ] || exit 1
