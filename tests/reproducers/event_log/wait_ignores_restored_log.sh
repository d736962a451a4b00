#!/bin/bash
# After a tree's death, `wait` must return the status that `log` prints, or say why it does not use the log.
# The log is restored from a copy with mode 0640. CONTROL=1 uses 0600.
source "$(dirname "$0")/../support/common.sh"
mode=640; [ -n "$CONTROL" ] && mode=600
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 true) && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
mkdir restored && cp -p a.tree restored && "$BANYAN" stop --tree a.tree && install -m $mode a.tree.log restored || exit 2
"$BANYAN" log --tree restored/a.tree 2>/dev/null | grep "job_finished .*$job_id" || exit 2
"$BANYAN" wait --tree restored/a.tree "$job_id" 2>errors.txt; wait_status=$?
echo "wait returned $wait_status: $(cat errors.txt)"
[ $wait_status = 0 ] || grep -q 'a\.tree\.log' errors.txt || exit 1
