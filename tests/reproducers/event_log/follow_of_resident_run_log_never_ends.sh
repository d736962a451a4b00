#!/bin/bash
# `log --follow FILE` never returns for the file of `run --tree --log`, even after the tree has stopped.
# CONTROL=1 follows the file of a cold launch.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
"$BANYAN" start "${tree[@]}" --local-nodes 1 || exit 2
if [ "$CONTROL" = 1 ]; then options=(--local-nodes 1); else options=("${tree[@]}"); fi
"$BANYAN" run "${options[@]}" --log run.log -n 1 true </dev/null && "$BANYAN" stop "${tree[@]}" || exit 2
timeout 5 "$BANYAN" log --follow run.log; exit_status=$?
echo "log --follow: status $exit_status (124: still running after 5 s); expected 0"
[ "$exit_status" = 0 ]
