# Sourced in place of common.sh. Shows a cgroup limit of 60 MiB in a private mount namespace, and builds ./fill_store.
[ -n "$HAS_MOUNT_NAMESPACE" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0"
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
compile_program fill_store
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 2
echo $((60 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
