#!/bin/bash
# The root cannot write its log, and `stop` gets a copy of the tree file. The results must be in the tree's log.
# CONTROL=1 uses the original file.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$1" --tree a.tree "${@:2}"; }
run_banyan start --local-nodes 3 && root_pid=$(run_banyan status --json | grep -oP '"root_pid": *\K[0-9]+') &&
  prlimit --pid "$root_pid" --fsize=0 && job_id=$(run_banyan run --detach --output none -n 1 true) && run_banyan wait "$job_id" || exit 2
cp a.tree copy
tree_path=copy; [ "$CONTROL" = 1 ] && tree_path=a.tree
timeout 10 "$BANYAN" stop --tree $tree_path 2>errors || exit 2
run_banyan wait "$job_id" || exit 1
