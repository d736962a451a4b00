#!/bin/bash
# A copy of the tree file stays valid, so `wait` with it must return the status of a forgotten job, which `log` with it prints.
# CONTROL=1 gives `wait` the original.
source "$(dirname "$0")/../support/common.sh"
tree_path=copy; [ -n "$CONTROL" ] && tree_path=a.tree
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 8 && cp -p a.tree copy || exit 2
job_id=$("$BANYAN" run --tree copy --detach -n 1 true) && "$BANYAN" wait --tree copy "$job_id" || exit 2
"$BANYAN" run --tree copy --detach --output none --members 1100 -n 1100 true | xargs "$BANYAN" wait --tree copy || exit 2
"$BANYAN" log --tree copy | grep "job_finished .*$job_id" || exit 2
"$BANYAN" wait --tree $tree_path "$job_id" || exit 1
# A queue store that other users can write is ignored, so the result must come from the log.
chmod 777 a.tree.queue
"$BANYAN" wait --tree $tree_path "$job_id" || exit 1
# The root must omit a log that other users can write.
chmod 666 a.tree.log
"$BANYAN" wait --tree $tree_path "$job_id"
[ $? = 125 ] || exit 1
