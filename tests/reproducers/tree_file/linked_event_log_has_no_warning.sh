#!/bin/bash
# If FILE.log is a symbolic link, `start` must report that, or the log must have the results. CONTROL=1 uses a hard link.
source "$(dirname "$0")/../common.sh"
exec </dev/null
link_option=--symbolic; [ -n "$CONTROL" ] && link_option=--physical
install -m 600 /dev/null archive && ln $link_option archive a.tree.log || exit 2
"$B" start --tree a.tree --local-nodes 2 2>errors
[ -z "$REQUIRES_RESULTS" ] && grep -F a.tree.log errors && exit 0
job_id=$("$B" run --tree a.tree --detach -n 1 true) && "$B" wait --tree a.tree "$job_id" && "$B" stop --tree a.tree || exit 2
"$B" wait --tree a.tree "$job_id" && "$B" log --tree a.tree | grep job_finished || exit 1
