#!/bin/bash
# A file size limit keeps the root from writing its log. After `stop`, the results from before and after the limit must be in the log.
# CONTROL=1 sets no limit.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$1" --tree a.tree "${@:2}"; }
run_job() { job_id=$(run_banyan run --detach --output none -n 1 true) && run_banyan wait "$job_id" && echo "$job_id"; }
run_banyan start --local-nodes 3 && root_pid=$(run_banyan status --json | grep -oP '"root_pid": *\K[0-9]+') && first_id=$(run_job) || exit 2
[ "$CONTROL" = 1 ] || prlimit --pid "$root_pid" --fsize=0 || exit 2
second_id=$(run_job) && run_banyan stop || exit 2
sleep 0.3; echo "first job: $first_id; second job: $second_id"
run_banyan wait "$first_id" "$second_id" || exit 1
