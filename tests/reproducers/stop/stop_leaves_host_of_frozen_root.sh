#!/bin/bash
# If a successor root is frozen, `stop` returns 0 about 2 s before that root and the daemon that hosts it exit.
# With CONTROL=1 the successor is not frozen.
. "$(dirname "$0")/../support/common.sh"
timeout 30 "$BANYAN" start --tree test.tree --local-nodes 3 --ppn 1 || exit 2
daemon_pids=$(timeout 30 "$BANYAN" run --tree test.tree printenv BANYAN_DAEMON_PID | paste -sd,)
[ -n "$daemon_pids" ] || exit 2
for pid in $(pgrep -f 'banyan start --tree test.tree'); do
  readlink "/proc/$pid/fd/"* | grep -qF "$WORK" && root_pid=$pid
done
[ -n "$root_pid" ] || exit 2
kill -KILL "$root_pid"
timeout 30 "$BANYAN" run --tree test.tree true || exit 2
successor_pid=$(pgrep -o -P "$daemon_pids" -f 'banyan root') || exit 2
[ "$CONTROL" = 1 ] || kill -STOP "$successor_pid"
timeout 40 "$BANYAN" stop --tree test.tree || exit 2
sleep 0.5
has_running_daemon() { ps -o stat= -p "$daemon_pids" | grep -qv Z; }
has_running_daemon || exit 0
echo 'BUG: a daemon is running 0.5 s after stop returned 0'
exit 1
