#!/bin/bash
# A job waits in `preparing` for a read-only store, and one of its nodes dies meanwhile. It fails with 125, although it has
# started no rank and enough nodes are left. CONTROL=1 leaves the disk writable.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
"$BANYAN" start "${tree[@]}" --local-nodes 3 --ppn 1 || exit 2
daemon_pid=$("$BANYAN" run "${tree[@]}" -n 3 sh -c '[ $BANYAN_NODE_INDEX != 1 ] || echo $BANYAN_DAEMON_PID') || exit 2
"$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-2 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 touch has_run) || exit 2
is_control || wait_until mount -o remount,ro disk
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 1 || exit 2
sleep 2
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 0,2 || exit 2
signal_processes KILL "$daemon_pid"
sleep 1
mount -o remount,rw disk || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id"; wait_status=$?
echo "wait: status $wait_status; expected 0"
[ $wait_status = 0 ] && [ -e has_run ]
