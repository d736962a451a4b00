#!/bin/bash
# `wait` must return a successful job's status although the block device of the event log stalls. The device is a loop device whose
# backing file is on a frozen file system, so reads and buffered writes succeed. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
mkdir inner && truncate -s 8M disk/inner.img && mkfs.ext4 -q disk/inner.img && mount -o loop disk/inner.img inner || exit 2
remove_disks() {
  fsfreeze --unfreeze disk; timeout 10 "$BANYAN" stop --tree inner/a.tree; umount --lazy inner; remove_disk
} 2>/dev/null
trap remove_disks EXIT
"$BANYAN" start --tree inner/a.tree --local-nodes 3 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree inner/a.tree --detach --output none true) || exit 2
wait_until grep -q job_finished inner/a.tree.log
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
"$BANYAN" wait --tree inner/a.tree "$job_id" & wait_pid=$!
if wait_for_exit 8 $wait_pid; then wait $wait_pid || exit 2; exit 0; fi
kill -KILL $wait_pid
wait_for_exit 2 $wait_pid || echo "SIGKILL does not end it: $(cat /proc/$wait_pid/task/*/wchan)"
echo "wait still ran 8 s after the job had succeeded"
exit 1
