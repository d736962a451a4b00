#!/bin/bash
# The port of a root that is killed while it syncs the queue store must refuse connections at once, and no job may start before that sync.
# The store is on a loop device whose image is on a frozen file system, so writes succeed and syncs block. CONTROL=1 does not freeze it.
source "$(dirname "$0")/../support/disk.sh"
exec </dev/null
mkdir inner && truncate -s 8M disk/inner.img && mkfs.ext4 -q -O ^has_journal disk/inner.img && mount -o loop disk/inner.img inner || exit 2
trap 'fsfreeze --unfreeze disk; "$BANYAN" stop --tree inner/a.tree; umount --lazy inner; remove_disk' EXIT
"$BANYAN" start --tree inner/a.tree --local-nodes 3 --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree inner/a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
"$BANYAN" run --tree inner/a.tree --detach --output none sh -c 'until [ -e release ]; do sleep 0.02; done' || exit 2
"$BANYAN" run --tree inner/a.tree --detach --output none --no-wait touch started || exit 2
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
touch release
if [ -n "$CONTROL" ]; then
  wait_until test -e started
else
  wait_until grep -q 'store_failed.*does not answer' inner/a.tree.log
  [ ! -e started ] || exit 1
fi
kill -KILL "$root_pid"
timeout 10 sh -c 'until grep -q election_started inner/a.tree.log; do sleep 0.02; done' || exit 2
# Only the thread in the sync can keep the process.
[ -n "$CONTROL" ] || grep -qs '^State:.D' /proc/"$root_pid"/task/*/status || exit 2
grep election_started inner/a.tree.log | grep 'the root has crashed' || exit 1
