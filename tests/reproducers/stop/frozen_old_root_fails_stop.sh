#!/bin/bash
# The root's host freezes: the root and one daemon get SIGSTOP. A successor takes over and completes a `stop`, which must return 0 and
# remove the tree file although the replaced root still holds its lock. CONTROL=1 kills the root in place of freezing it.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
timeout 10 "$BANYAN" start --tree a.tree --local-nodes 5 --ppn 1 || exit 2
root_pid=$(timeout 10 "$BANYAN" status --tree a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
timeout 10 "$BANYAN" run --tree a.tree -n 5 sh -c 'echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK' && daemon_pid=$(cat daemon.4) || exit 2
signal_name=STOP; [ "$CONTROL" = 1 ] && signal_name=KILL
kill -$signal_name "$root_pid"; kill -STOP "$daemon_pid"
timeout 40 "$BANYAN" stop --tree a.tree; status=$?
kill -KILL "$daemon_pid"; [ "$CONTROL" = 1 ] || kill -KILL "$root_pid"
echo "stop: status $status after $SECONDS s, files: $(echo a.tree*); expected 0, a.tree.log"
grep -q tree_stopped a.tree.log || exit 2
[ $status = 0 ] && [ ! -e a.tree ]
