#!/bin/bash
# A run that gets SIGTERM while it looks for the root must not leave the previous run's report. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 3 && "$BANYAN" run --tree a.tree -n 1 --report report.json true || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
[ -n "$CONTROL" ] || kill -STOP "$root_pid"
"$BANYAN" run --tree a.tree -n 1 --report report.json sleep 30 &>/dev/null & launcher_pid=$!
has_socket() { [ /proc/$launcher_pid/exe -ef "$BANYAN" ] && [ -n "$(find /proc/$launcher_pid/fd -lname 'socket:*')" ]; }
wait_until has_socket
kill -TERM $launcher_pid; wait $launcher_pid
run_status=$?
kill -CONT "$root_pid"
[ $run_status -eq 143 ] || exit 2
! grep '"exit_status": 0' report.json
