#!/bin/bash
# The tree file, and every result in the event log that `wait` has confirmed, must outlive a power loss of the root's host.
# A copy of the block device's content stands for the disk after the power loss. CONTROL=1 syncs the file system before the copy.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree disk/a.tree --local-nodes 3 --ppn 2 || exit 2
job_ids=$("$BANYAN" run --tree disk/a.tree --detach --output none --members 6 -n 6 true) || exit 2
xargs "$BANYAN" wait --tree disk/a.tree <<<"$job_ids" || exit 2
# On a busy disk the sync outlasts the 4 s for which the command waits.
has_sync_ended() { ! grep -qsx banyan-sync /proc/[0-9]*/comm; }
wait_until has_sync_ended
[ -z "$CONTROL" ] || sync --file-system disk
mkdir recovered && cp disk.img recovered.img && mount -o loop recovered.img recovered || exit 2
result_count=$(cat recovered/a.tree.log | grep -c job_finished)
tree_file_count=$(find recovered -name a.tree | wc -l)
echo "the recovered log has $result_count of 6 confirmed results; files:" recovered/a.*
umount recovered
[ "$result_count" = 6 ] && [ "$tree_file_count" = 1 ] || exit 1
