#!/bin/bash
# The event log and the stderr of `stop` are on one full disk, as in a batch script. `stop` must not crash, and must remove the file of
# the tree that it has ended. CONTROL=1 does not fill the disk.
[ -n "$HAS_MOUNT_NAMESPACE" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0"
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$1" --tree disk/a.tree "${@:2}"; }
ulimit -c 0
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
trap 'run_banyan stop 2>/dev/null; umount -l disk; cd /; rm -rf "$WORK"' EXIT
run_banyan start --local-nodes 2 --ppn 4 || exit 2
[ "$CONTROL" = 1 ] || cat /dev/zero >disk/data 2>/dev/null
run_banyan run --members 8 -n 8 true || exit 2
run_banyan stop 2>disk/errors
status=$?
echo "stop: exit status $status; files: $(echo disk/*)"
[ $status = $((CONTROL ? 0 : 125)) ] && [ ! -e disk/a.tree ] || exit 1
