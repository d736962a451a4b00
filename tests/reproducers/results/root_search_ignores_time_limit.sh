#!/bin/bash
# --time-limit includes the search for the root: no rank may start after it. CONTROL=1 delays the job in the queue instead.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree printenv BANYAN_DAEMON_PID) || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
if [ -n "$CONTROL" ]; then "$BANYAN" nodes drain --tree a.tree --node-indexes 0; else kill -STOP "$root_pid" "$daemon_pid"; fi
"$BANYAN" run --tree a.tree --time-limit 0.5 -n 1 touch started &
sleep 2
kill -CONT "$root_pid" "$daemon_pid"
"$BANYAN" nodes resume --tree a.tree --node-indexes 0 || exit 2
wait $!
run_status=$?
echo "status $run_status, expected 124"
[ $run_status -eq 124 ] && [ ! -e started ] || exit 1
