#!/bin/bash
# A job of one node waits in `preparing` for a read-only store when the root crashes. The successor counts it as started, so its
# --attempt-time-limit fails it with 124 before any rank has run. CONTROL=1 omits the crash.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
"$BANYAN" start "${tree[@]}" --local-nodes 3 --ppn 1 && "$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-2 || exit 2
root_pid=$(get_status_field disk/a.tree root_pid)
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 --attempt-time-limit 2s touch has_run) || exit 2
wait_until mount -o remount,ro disk
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 1 || exit 2
sleep 1
is_control || signal_processes KILL "$root_pid"
sleep 7
[ ! -e has_run ] && mount -o remount,rw disk || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id"; wait_status=$?
echo "wait: status $wait_status; expected 0"
[ $wait_status = 0 ] && [ -e has_run ]
