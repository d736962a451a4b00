#!/bin/bash
# After `stop` through a symbolic link, the tree file must be gone, and `wait` and `log` must find the event log through
# that link. CONTROL=1 uses the target's path.
source "$(dirname "$0")/../common.sh"
exec </dev/null
"$B" start --tree a.tree --local-nodes 2 && ln -s a.tree current || exit 2
path=current; [ -n "$CONTROL" ] && path=a.tree
job_id=$("$B" run --tree $path --detach -n 1 true) && "$B" wait --tree $path "$job_id" && "$B" stop --tree $path || exit 2
status=0
"$B" wait --tree $path "$job_id" || status=1
"$B" log --tree $path | grep job_finished || status=1
"$B" start --tree a.tree --local-nodes 2 || status=1
exit $status
