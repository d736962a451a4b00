#!/bin/bash
# A rank writes a line while its daemon is frozen, and the daemon is then killed. Its %t file must have that line.
# CONTROL=1 does not freeze the daemon.
. "$(dirname "$0")/../support/common.sh"
"$BANYAN" run --local-nodes 1 -n 1 --output 'log.%t' sh -c \
  'echo $BANYAN_DAEMON_PID >daemon; until [ -e trigger ]; do sleep 0.02; done; echo result; touch written; exec sleep 60' </dev/null &
launcher_pid=$!
wait_until test -s daemon
daemon_pid=$(<daemon)
read -r _ _ _ watchdog_pid _ <"/proc/$daemon_pid/stat"
has_watchdog_exited() { ! grep -qs '^State:.[^Z]' "/proc/$watchdog_pid/status"; }
[ "$CONTROL" = 1 ] || kill -STOP "$daemon_pid"
touch trigger; wait_until test -e written
[ "$CONTROL" != 1 ] || wait_until test -s log.0
kill -KILL "$daemon_pid"
wait $launcher_pid; [ $? = 125 ] || exit 2
wait_until has_watchdog_exited
grep result log.0
