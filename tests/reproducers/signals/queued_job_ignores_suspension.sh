#!/bin/bash
# A job that is queued at Ctrl-Z must not run while its launcher is suspended.
# CONTROL=1 sends SIGTSTP after the job has started.
. "$(dirname "$0")/../support/common.sh"
is_stopped() { grep -q '^State:.T' "/proc/$1/status"; }
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
first_job_id=$("$BANYAN" run --tree a.tree --detach sleep 100) || exit 2
"$BANYAN" run --tree a.tree sh -c 'echo $$ >pid; until [ -e trigger ]; do sleep 0.05; done; touch result' </dev/null 2>messages &
launcher_pid=$!
wait_until test -s messages
if [ "$CONTROL" = 1 ]; then "$BANYAN" kill --tree a.tree "$first_job_id"; wait_until test -s pid; fi
kill -TSTP $launcher_pid; wait_until is_stopped $launcher_pid
if [ "$CONTROL" = 1 ]; then wait_until is_stopped "$(cat pid)"; else "$BANYAN" kill --tree a.tree "$first_job_id"; fi
touch trigger
timeout 3 sh -c 'until [ -e result ]; do sleep 0.05; done'; wait_status=$?
kill -CONT $launcher_pid; wait $launcher_pid || exit 2
[ $wait_status = 124 ] || { echo "the job ran while its launcher was suspended"; exit 1; }
