#!/bin/bash
# SIGUSR1 to a launcher is forwarded to the running ranks, so it must not end one that waits for a paused root.
# CONTROL=1 sends it once the root has queued the job.
source "$(dirname "$0")/../support/common.sh"
has_socket() { find "/proc/$1/fd" -lname 'socket:*' ! -name '[012]' | grep -q .; }
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 && "$BANYAN" run --tree a.tree --report report.json true </dev/null || exit 2
cp report.json earlier.json && "$BANYAN" nodes drain --tree a.tree --node-indexes 0 || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
[ -n "$CONTROL" ] || kill -STOP "$root_pid"
"$BANYAN" run --tree a.tree -n 3 --report report.json touch started </dev/null 2>run.err & launcher_pid=$!
if [ -n "$CONTROL" ]; then wait_until grep -qs waiting run.err; else wait_until has_socket $launcher_pid; fi
kill -USR1 $launcher_pid
[ -n "$CONTROL" ] || kill -CONT "$root_pid"
"$BANYAN" nodes resume --tree a.tree --node-indexes 0 || exit 2
wait $launcher_pid; exit_status=$?
echo "status $exit_status; expected 0"
cmp -s report.json earlier.json && echo "the report is the earlier run's, with$(grep exit_status report.json)"
[ $exit_status = 0 ] && [ -e started ] || exit 1
