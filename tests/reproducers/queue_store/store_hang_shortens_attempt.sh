#!/bin/bash
# The store's file system hangs for 5 s while a job waits in `preparing`. That time counts against its --attempt-time-limit
# of 6 s, so a program of 3 s fails with 124. CONTROL=1 omits the hang.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && truncate -s 16M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2
trap 'fsfreeze --unfreeze "$WORK/disk" 2>/dev/null' EXIT
tree=(--tree disk/a.tree)
"$BANYAN" start "${tree[@]}" --local-nodes 1 --ppn 1 && "$BANYAN" nodes drain "${tree[@]}" --node-indexes 0 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 --attempt-time-limit 6s sleep 3) || exit 2
is_control || fsfreeze --freeze disk || exit 2
timeout 20 "$BANYAN" nodes resume "${tree[@]}" --node-indexes 0 &
sleep 5
is_control || fsfreeze --unfreeze disk || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" "$job_id"; wait_status=$?
echo "wait: status $wait_status; expected 0"
[ $wait_status = 0 ]
