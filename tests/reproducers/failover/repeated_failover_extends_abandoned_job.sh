#!/bin/bash
# The job of an unreachable launcher must end before `run` returns 123 after 30 s. From 21 s into the partition, a root crashes every 3 s.
# CONTROL=1 omits all crashes but the first. Takes 32 s, because those timers are constants.
source "$(dirname "$0")/../support/launcher_host.sh"
timeout -s KILL 60 $on_launcher_host "$BANYAN" run --tree a.tree -n 1 sh -c 'echo $$ >rank.pid; exec sleep 100' </dev/null &
launcher_pid=$!
wait_until test -s rank.pid
isolate_launcher_host
for delay_s in 21 3 3 3; do
  timeout $delay_s tail -s 0.05 --pid "$(cat rank.pid)" -f /dev/null && break
  root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
  kill -KILL "$root_pid"
  [ -z "$CONTROL" ] || break
done
wait $launcher_pid; [ $? = 123 ] || exit 2
kill -0 "$(cat rank.pid)" 2>/dev/null || exit 0
echo "run has returned 123 after $SECONDS s, and its rank still runs"
exit 1
