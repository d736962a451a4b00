#!/bin/bash
# The root cannot write its log, and `stop` gets SIGTERM while it waits for a paused daemon. The unwritten events
# must be in the log or on its stderr. CONTROL=1 sends no signal.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$1" --tree a.tree "${@:2}"; }
run_banyan start --local-nodes 3 --ppn 1 && root_pid=$(run_banyan status --json | grep -oP '"root_pid": *\K[0-9]+') &&
  daemon_pid=$(run_banyan run -n 3 sh -c '[ $BANYAN_RANK != 2 ] || echo $PPID') && [ "$daemon_pid" -gt 1 ] &&
  prlimit --pid "$root_pid" --fsize=0 && job_id=$(run_banyan run --detach --output none -n 1 true) && run_banyan wait "$job_id" || exit 2
kill -STOP "$daemon_pid"
timeout 15 "$BANYAN" stop --tree a.tree 2>errors &
stop_pid=$!
sleep 1.5
[ "$CONTROL" = 1 ] || kill -TERM $stop_pid
sleep 0.2
kill -CONT "$daemon_pid"
wait $stop_pid
echo "stop: exit status $?"
sleep 1
run_banyan stop 2>>errors
grep -q "job_finished.*$job_id" a.tree.log errors || exit 1
