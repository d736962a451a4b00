#!/bin/bash
# The job of an unreachable launcher is killed after about 23 s, before `run` returns 123 after 30 s. The root crashes 21 s into the
# partition. CONTROL=1 omits the crash. Takes 32 s, because those timers are constants.
source "$(dirname "$0")/../support/launcher_host.sh"
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
timeout -s KILL 60 $on_launcher_host "$BANYAN" run --tree a.tree -n 1 sh -c 'echo $$ >rank.pid; exec sleep 100' </dev/null &
launcher_pid=$!
wait_until test -s rank.pid
isolate_launcher_host
timeout 21 tail -s 0.05 --pid "$(cat rank.pid)" -f /dev/null
[ -n "$CONTROL" ] || kill -KILL "$root_pid"
wait $launcher_pid; [ $? = 123 ] || exit 2
kill -0 "$(cat rank.pid)" 2>/dev/null || exit 0
echo "run has returned 123 after $SECONDS s, and its rank still runs"
exit 1
