#!/bin/bash
# A job waits in `preparing` for a read-only store, and its node is drained meanwhile. After the repair it starts on that node,
# although another is free. CONTROL=1 keeps that node drained throughout.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
"$BANYAN" start "${tree[@]}" --local-nodes 2 --ppn 1 && "$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-1 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 sh -c 'echo $BANYAN_DAEMON_PID >daemon_pid') || exit 2
wait_until mount -o remount,ro disk
is_control || "$BANYAN" nodes resume "${tree[@]}" --node-indexes 0 || exit 2
sleep 1
"$BANYAN" nodes drain "${tree[@]}" --node-indexes 0 || exit 2
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 1 || exit 2
[ ! -e daemon_pid ] && mount -o remount,rw disk && timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id" || exit 2
expected_pid=$("$BANYAN" run "${tree[@]}" -n 1 printenv BANYAN_DAEMON_PID) || exit 2
echo "the job ran under daemon $(cat daemon_pid); the daemon of the undrained node is $expected_pid"
[ "$(cat daemon_pid)" = "$expected_pid" ]
