#!/bin/bash
# A job loses node 1, then the root, then node 2. Its message must name both nodes.
# CONTROL=1 keeps the root.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-5]' --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')
job_id=$("$BANYAN" run --tree a.tree --detach --on-failure continue -n 6 sh -c \
  'echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK; until [ -e stop ]; do sleep 0.1; done') || exit 2
[ -n "$root_pid" ] || exit 2
has_status() { "$BANYAN" status --tree a.tree --json | grep -qF "$1"; }
wait_until test -s daemon.1 -a -s daemon.2
kill -KILL "$(cat daemon.1)"; wait_until has_status '"dead_nodes":[1]'
[ "$CONTROL" = 1 ] || kill -KILL "$root_pid"
wait_until has_status '"dead_nodes":[1]'
kill -KILL "$(cat daemon.2)"; wait_until has_status '"dead_nodes":[1,2]'
touch stop
timeout 30 "$BANYAN" wait --tree a.tree "$job_id" 2>message; cat message
grep -q 'lost n1 ' message || exit 2
grep -q 'then n2 ' message || exit 1
