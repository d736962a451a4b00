#!/bin/bash
# The tree's file system stalls, as during a snapshot, while a queued job's turn comes. The power fails before the stall ends.
# That job has no --retries, so it must start only once. A copy of the block device stands for the disk after the power loss.
# CONTROL=1 omits the stall.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && truncate -s 16M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2
trap 'fsfreeze --unfreeze "$WORK/disk" 2>/dev/null' EXIT
TREE=$WORK/disk/a.tree
submit_job() { "$BANYAN" run --tree "$TREE" --detach --no-wait --output none -n 1 sh -c "$1"; }
"$BANYAN" start --tree "$TREE" --local-nodes 1 --ppn 1 || exit 2
submit_job 'touch is_running; until [ -e release ]; do sleep 0.02; done' >/dev/null || exit 2
job_id=$(submit_job 'echo started >>starts; [ -e resumed ] || exec sleep 1000') || exit 2
wait_until test -e is_running
is_control || fsfreeze --freeze disk || exit 2
release_time_ms=$(date +%s%3N); touch release
poll_command 10 test -s starts && echo "the job has started $(($(date +%s%3N) - release_time_ms)) ms after its slot became free"
cp disk.img recovered.img
simulate_power_loss
fsfreeze --unfreeze disk 2>/dev/null; sleep 0.5
umount --lazy disk && mount -o loop recovered.img disk && touch resumed || exit 2

"$BANYAN" start --tree "$TREE" --resume --local-nodes 1 --ppn 1 || exit 2
timeout 30 "$BANYAN" wait --tree "$TREE" "$job_id"; status=$?
"$BANYAN" stop --tree "$TREE"
echo "the job has started $(wc -l <starts) time(s), and has status $status; expected 1 start"
[ "$(wc -l <starts)" = 1 ] || exit 1
