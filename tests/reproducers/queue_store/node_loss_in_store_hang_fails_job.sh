#!/bin/bash
# The store's file system hangs while a job waits in `preparing`, and its node dies. It fails with 125, although it has started
# no rank and other nodes are free. CONTROL=1 kills a node that the job does not have.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && truncate -s 16M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2
trap 'fsfreeze --unfreeze "$WORK/disk" 2>/dev/null' EXIT
tree=(--tree disk/a.tree)
node_index=1; is_control && node_index=2
"$BANYAN" start "${tree[@]}" --local-nodes 3 --ppn 1 || exit 2
daemon_pid=$("$BANYAN" run "${tree[@]}" -n 3 sh -c "[ \$BANYAN_NODE_INDEX != $node_index ] || echo \$BANYAN_DAEMON_PID") || exit 2
"$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-2 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 touch has_run) || exit 2
fsfreeze --freeze disk || exit 2
timeout 20 "$BANYAN" nodes resume "${tree[@]}" --node-indexes 1 &
sleep 1
timeout 20 "$BANYAN" nodes resume "${tree[@]}" --node-indexes 0,2 &
sleep 1
signal_processes KILL "$daemon_pid"
sleep 1
[ ! -e has_run ] && fsfreeze --unfreeze disk || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id"; wait_status=$?
echo "wait: status $wait_status; expected 0"
[ $wait_status = 0 ] && [ -e has_run ]
