#!/bin/bash
# `stop --keep-queue` fails on a read-only file system, so the idle tree must remain until a later `stop`.
# Its root then crashes. The queue must survive until the file system is writable. CONTROL=1 omits the crash.
. "$(dirname "$0")/../support/resident_tree.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
TREE=disk/a.tree
submit_job() {
  "$BANYAN" run --tree $TREE --detach --no-wait --output none -n 1 sh -c "echo $1 >>starts; until [ -e release ]; do sleep 0.05; done"
}
"$BANYAN" start --tree $TREE --local-nodes 3 --ppn 1 || exit 2
first_job=$(submit_job first) || exit 2
wait_until test -s starts
"$BANYAN" nodes drain --tree $TREE --node-indexes 0-2 || exit 2
# It fails while a write has a file open.
wait_until mount -o remount,ro disk
touch release
"$BANYAN" wait --tree $TREE "$first_job" || exit 2
second_job=$(submit_job second) || [ $? = 123 ] || exit 2
root_pid=$(get_status_field $TREE root_pid) && [ -n "$root_pid" ] || exit 2
"$BANYAN" stop --tree $TREE --keep-queue && exit 2
[ -n "$CONTROL" ] || kill -KILL "$root_pid"
sleep 10
mount -o remount,rw disk || exit 2
"$BANYAN" stop --tree $TREE --keep-queue; echo "the second stop --keep-queue: $?"
"$BANYAN" start --tree $TREE --resume --local-nodes 3 --ppn 1 || exit 1
timeout 20 "$BANYAN" wait --tree $TREE "$first_job" "$second_job" || exit 1
echo "starts: $(xargs <starts); expected: first second"
[ "$(xargs <starts)" = "first second" ] || exit 1
