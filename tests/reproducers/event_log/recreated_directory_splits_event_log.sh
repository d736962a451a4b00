#!/bin/bash
# The tree's directory is renamed, and another is created with the old name. After `stop`, `wait` must find a later job's result.
# CONTROL=1 only renames the directory.
. "$(dirname "$0")/../support/common.sh"
mkdir current
"$BANYAN" start --tree current/tree --spawn local --hosts a --ppn 1 && "$BANYAN" run --tree current/tree -n 1 true </dev/null || exit 2
wait_until grep -q job_finished current/tree.log
mv current previous
[ "$CONTROL" = 1 ] || mkdir current
job_id=$("$BANYAN" run --tree previous/tree --detach -n 1 true) && "$BANYAN" wait --tree previous/tree "$job_id"; setup_status=$?
"$BANYAN" stop --tree previous/tree && [ $setup_status = 0 ] || exit 2
"$BANYAN" wait --tree previous/tree "$job_id"; status=$?
echo "wait after stop: status $status; expected 0"
[ $status = 0 ]
