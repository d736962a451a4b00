#!/bin/bash
# The tree's directory is copied while the tree runs, and all later commands name the copy's tree file, which stays valid.
# After `stop --keep-queue` has returned 0, `start --resume` with the same --tree must continue the queue, or refuse the stale store.
# CONTROL=1 names the original.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree "$TREE" --detach --no-wait --output none sh -c "echo $1 >>starts"; }
mkdir original
TREE=original/a.tree
"$BANYAN" start --tree $TREE --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" nodes drain --tree $TREE --node-indexes 0 || exit 2
first_job=$(submit_job first) || exit 2
cp -a original copy
[ -n "$CONTROL" ] || TREE=copy/a.tree

"$BANYAN" nodes resume --tree $TREE --node-indexes 0 || exit 2
wait_until grep -qs first starts
sleep 1
"$BANYAN" nodes drain --tree $TREE --node-indexes 0 || exit 2
second_job=$(submit_job second) || exit 2
"$BANYAN" stop --tree $TREE --keep-queue || { echo "stop --keep-queue has reported a failure"; exit 0; }
echo "original: $(ls original/a.tree.queue | xargs); copy: $(ls copy/a.tree.queue | xargs)"
"$BANYAN" start --tree $TREE --resume --local-nodes 1 --ppn 1 || { echo "start --resume has refused the store"; exit 0; }
timeout 20 "$BANYAN" wait --tree $TREE "$first_job" "$second_job"
echo "starts: $(xargs <starts); expected: first second"
[ "$(xargs <starts)" = "first second" ] || exit 1
