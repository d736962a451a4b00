#!/bin/bash
# A root that is elected after the log's directory was renamed must log results. CONTROL=1 omits the rename.
. "$(dirname "$0")/../support/common.sh"
directory=old; [ "$CONTROL" = 1 ] && directory=new
mkdir $directory && "$BANYAN" start --tree $directory/tree --local-nodes 3 || exit 2
[ "$CONTROL" = 1 ] || mv old new
root_pid=$("$BANYAN" status --tree new/tree --json | grep -oP '"root_pid": *\K[0-9]+') && kill -KILL "$root_pid" || exit 2
job_id=$("$BANYAN" run --tree new/tree --detach -n 1 sh -c 'exit 3')
"$BANYAN" wait --tree new/tree "$job_id"; first_status=$?
"$BANYAN" stop --tree new/tree && [ $first_status = 3 ] || exit 2
"$BANYAN" wait --tree new/tree "$job_id"; exit_status=$?
echo "wait after stop: status $exit_status; expected 3"
[ $exit_status = 3 ]
