#!/bin/bash
# Known issue: see docs/known-issues.md.
# CPUs: 2
# A healthy daemon on the root's machine waits for its CPU for 10 s, while the root does not. It must stay in the tree.
# Needs root. CONTROL=1 leaves the busy process its default share.
source "$(dirname "$0")/../support/common.sh"
[ "$(cat /proc/sys/kernel/sched_autogroup_enabled)" = 1 ] || exit 77
read -r busy_cpu root_cpu < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2])')
[ -n "$root_cpu" ] || exit 2
taskset -c "$root_cpu" "$BANYAN" start --tree a.tree --local-nodes 3 || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree --ppn 1 sh -c '[ $BANYAN_RANK != 2 ] || echo $BANYAN_DAEMON_PID' </dev/null) || exit 2
taskset -apc "$busy_cpu" "$daemon_pid" >/dev/null && echo 19 >"/proc/$daemon_pid/autogroup" || exit 2
[ "$CONTROL" = 1 ] && nice_value=19 || nice_value=-20
for _ in 1 2 3 4 5 6 7 8; do
  setsid --wait timeout 10 taskset -c "$busy_cpu" sh -c "echo $nice_value >/proc/self/autogroup; while :; do :; done" &
done
wait
! "$BANYAN" log --tree a.tree | grep node_dead
