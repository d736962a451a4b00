#!/bin/bash
# Each `root_elected` must follow an `election_started`, and a daemon's `fenced_out` must name its host.
# The root is killed, and a daemon is stopped until it is dead. CONTROL=1 omits both.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-3]' --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')
daemon_pid=$("$BANYAN" run --tree a.tree --exclude 'n[0-2]' -n 1 printenv BANYAN_DAEMON_PID </dev/null)
[ -n "$root_pid" ] && [ -n "$daemon_pid" ] || exit 2
sleep 1
if [ -z "$CONTROL" ]; then
  kill -KILL "$root_pid" && sleep 1 && kill -STOP "$daemon_pid" && sleep 5 && kill -CONT "$daemon_pid" && sleep 1 || exit 2
fi
"$BANYAN" log --tree a.tree >log.txt || exit 2
cut -c29-140 log.txt
[ -n "$CONTROL" ] || { grep -q root_elected log.txt && grep -q fenced_out log.txt; } || exit 2
[ "$(grep -c election_started log.txt)" -ge "$(grep -c root_elected log.txt)" ] && ! grep fenced_out log.txt | grep -qv ' n3 '
