#!/bin/bash
# The tree's directory is replaced by its copy, which is later renamed. A result that a successor root has confirmed must be in the log
# beside the tree file before `stop`. CONTROL=1 omits the replacement.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$@"; }
mkdir current && run_banyan start --tree current/tree --local-nodes 3 || exit 2
[ "$CONTROL" = 1 ] || { mv current previous && cp -a previous current && rm -r previous; } || exit 2
run_banyan run --tree current/tree -n 1 true && mv current renamed &&
  root_pid=$(run_banyan status --tree renamed/tree --json | grep -oP '"root_pid": *\K[0-9]+') && kill -KILL "$root_pid" &&
  job_id=$(run_banyan run --tree renamed/tree --detach -n 1 true) && run_banyan wait --tree renamed/tree "$job_id"; setup_status=$?
grep -q "job_finished.*$job_id" renamed/tree.log; status=$?
run_banyan stop --tree ./*/tree && [ $setup_status = 0 ] || exit 2
[ $status = 0 ]
