#!/bin/bash
# A confirmed job is queued when its tree is lost. It must run once the tree is resumed.
# CONTROL=1 keeps the tree.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --detach -n 1 sh -c 'echo $BANYAN_DAEMON_PID >daemon.pid; until [ -e release ]; do sleep 0.05; done' || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 1 touch result) || exit 2
timeout 10 sh -c 'until [ -s daemon.pid ]; do sleep 0.02; done' || exit 2
if [ -z "$CONTROL" ]; then
  root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
  kill -KILL "$root_pid" "$(cat daemon.pid)"
  "$BANYAN" stop --tree a.tree && "$BANYAN" start --tree a.tree --resume --local-nodes 1 --ppn 1 || exit 2
fi
touch release
"$BANYAN" wait --tree a.tree "$job_id"; echo "wait returned $?"
[ -e result ] || exit 1
