#!/bin/bash
# A detached job's shared --output file reaches the soft RLIMIT_FSIZE of `banyan start`.
# Expected: that job gets status 125 (or 0), and the tree and its other job continue.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] || ulimit -S -f 16384 || exit 2  # 16 MiB
"$BANYAN" start --tree a.tree --local-nodes 4 || exit 2
other_job=$("$BANYAN" run --tree a.tree --detach -n 4 sleep 5) || exit 2
writer_job=$("$BANYAN" run --tree a.tree --detach -n 4 --output model.log seq 2000000)  # 60 MB in all
timeout 50 "$BANYAN" wait --tree a.tree "$other_job"; other_status=$?
"$BANYAN" log --tree a.tree 2>/dev/null | grep -E 'node_failed|node_dead|fenced_out'
echo "model.log of job $writer_job has $(stat -c %s model.log) bytes; the unrelated job's status is $other_status, expected 0"
[ "$other_status" = 0 ] || exit 1
