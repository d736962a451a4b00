#!/bin/bash
# After `stop`, `wait` and `log` must find the event log through a symbolic link to the removed tree file. CONTROL=1 uses the
# target's path.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 2 && ln -s a.tree current || exit 2
path=current; [ -n "$CONTROL" ] && path=a.tree
job_id=$("$BANYAN" run --tree $path --detach -n 1 true) && "$BANYAN" wait --tree $path "$job_id" && "$BANYAN" stop --tree a.tree || exit 2
"$BANYAN" wait --tree $path "$job_id" && "$BANYAN" log --tree $path | grep job_finished || exit 1
