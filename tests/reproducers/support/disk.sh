# Sourced in place of common.sh. Mounts an ext4 image, disk.img, on ./disk, in new namespaces. Needs root and a loop device.
if [ -z "$IN_NAMESPACE" ]; then
  unshare --net --mount --pid --fork true || exit 2
  IN_NAMESPACE=1 exec unshare --net --mount --pid --fork --mount-proc --kill-child "$0"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
ip link set lo up && mkdir disk && truncate -s 16M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2

remove_disk() {
  fsfreeze --unfreeze "$WORK/disk"
  [ -s "$WORK/disk/a.tree" ] && timeout 10 "$BANYAN" stop --tree "$WORK/disk/a.tree"
  cd /; umount --lazy "$WORK/disk"; rm -rf "$WORK"
} 2>/dev/null
trap remove_disk EXIT
trap 'exit 2' INT TERM

has_exited() { ! kill -0 "$1" 2>/dev/null; }
# Returns 0 if process $2 exits within $1 seconds.
wait_for_exit() { timeout "$1" tail -s 0.05 --pid "$2" -f /dev/null; }
