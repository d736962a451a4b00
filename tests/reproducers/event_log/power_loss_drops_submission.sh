#!/bin/bash
# A submission that `run --detach` has confirmed must be in the event log after a power loss of the root's host.
# A copy of the block device's content stands for the disk after the power loss. CONTROL=1 syncs the file system before the copy.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree disk/a.tree --local-nodes 3 --ppn 1 || exit 2
"$BANYAN" run --tree disk/a.tree --detach --output none sleep 1000 || exit 2
[ -z "$CONTROL" ] || sync --file-system disk
mkdir recovered && cp disk.img recovered.img && mount -o loop recovered.img recovered || exit 2
submission_count=$(cat recovered/a.tree.log | grep -c job_submitted)
umount recovered
[ "$submission_count" = 1 ] || exit 1
