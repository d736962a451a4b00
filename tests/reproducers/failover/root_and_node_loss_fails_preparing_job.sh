#!/bin/bash
# A job of one node waits in `preparing` for a read-only store when the root and that node crash together. The successor cannot ask
# the node whether it has started, and fails the job with 125. CONTROL=1 kills a node that the job does not have.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
node_index=1; is_control && node_index=2
"$BANYAN" start "${tree[@]}" --local-nodes 5 --ppn 1 || exit 2
root_pid=$(get_status_field disk/a.tree root_pid)
daemon_pid=$("$BANYAN" run "${tree[@]}" -n 5 sh -c "[ \$BANYAN_NODE_INDEX != $node_index ] || echo \$BANYAN_DAEMON_PID") || exit 2
"$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-4 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 touch has_run) || exit 2
wait_until mount -o remount,ro disk
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 1 || exit 2
sleep 1
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 0,2-4 || exit 2
signal_processes KILL "$root_pid" "$daemon_pid"
"$BANYAN" run "${tree[@]}" -n 1 true || exit 2
[ ! -e has_run ] && mount -o remount,rw disk || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id"; wait_status=$?
echo "wait: status $wait_status; expected 0"
[ $wait_status = 0 ] && [ -e has_run ]
