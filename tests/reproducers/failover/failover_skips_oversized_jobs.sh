#!/bin/bash
# A queued job that needs all 5 nodes must be refused with 125 when node 0 crashes together with the root.
# 16,000 members wait ahead of it, so the new root declares the death during its recovery. CONTROL=1 spares the root.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-4]' --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')
daemon_pid=$("$BANYAN" run --tree a.tree --exclude 'n[1-4]' -n 1 printenv BANYAN_DAEMON_PID </dev/null)
[ -n "$root_pid" ] && [ -n "$daemon_pid" ] || exit 2
"$BANYAN" run --tree a.tree --detach --exclude n0 -n 3 sleep 60 >/dev/null || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --output none --members 16000 -n 48000 true >/dev/null || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 5 true) || exit 2
sleep 1
kill -KILL "$daemon_pid" $([ -n "$CONTROL" ] || echo "$root_pid") || exit 2
timeout 12 "$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
"$BANYAN" jobs --tree a.tree | grep "^$job_id" || exit 2
[ $wait_status = 125 ] || exit 1
