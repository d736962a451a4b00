#!/bin/bash
# The power fails just after `nodes add` has returned. Every host refuses connections, so the resume must need no --assume-ended.
# A copy of the block device stands for the disk after the power loss. CONTROL=1 syncs the file system before the copy.
. "$(dirname "$0")/../support/resident_tree.sh"
mkdir disk && truncate -s 16M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2
"$BANYAN" start --tree disk/a.tree --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" nodes add --tree disk/a.tree --local-nodes 1 || exit 2
sleep 1
[ -z "$CONTROL" ] || sync --file-system disk
cp disk.img recovered.img
simulate_power_loss
umount disk && mount -o loop recovered.img disk || exit 2
ls disk | xargs
"$BANYAN" start --tree disk/a.tree --resume --local-nodes 2 --ppn 1 || exit 1
