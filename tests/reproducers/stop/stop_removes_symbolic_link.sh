#!/bin/bash
# After `stop` through a symbolic link, the tree file must be gone, and `wait` and `log` must find the event log through
# that link. CONTROL=1 uses the target's path.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 2 && ln -s a.tree current || exit 2
path=current; [ -n "$CONTROL" ] && path=a.tree
job_id=$("$BANYAN" run --tree $path --detach -n 1 true) && "$BANYAN" wait --tree $path "$job_id" && "$BANYAN" stop --tree $path || exit 2
status=0
"$BANYAN" wait --tree $path "$job_id" || status=1
"$BANYAN" log --tree $path | grep job_finished || status=1
"$BANYAN" start --tree a.tree --local-nodes 2 || status=1
exit $status
