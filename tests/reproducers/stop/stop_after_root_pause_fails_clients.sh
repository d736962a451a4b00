#!/bin/bash
# `run` and `wait` must return 0 for a job that has succeeded, also if `stop` follows its end. The root pauses for 2.5 s;
# `stop` reaches its successor before the connected clients look for it. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
program='until [ -e finish ]; do sleep 0.05; done'
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 sh -c "$program") || exit 2
timeout 20 "$BANYAN" wait --tree a.tree "$job_id" & wait_pid=$!
timeout 20 "$BANYAN" run --tree a.tree -n 1 sh -c "$program" </dev/null & launcher_pid=$!
sleep 1.1
[ -n "$CONTROL" ] || { kill -STOP "$root_pid" || exit 2; (sleep 2.5; kill -CONT "$root_pid") & }
touch finish
until [ "$("$BANYAN" jobs --tree a.tree | grep -c 'finished .* 0$')" = 2 ]; do ((SECONDS < 15)) || exit 2; sleep 0.02; done
"$BANYAN" stop --tree a.tree || exit 2
wait $wait_pid; wait_status=$?
wait $launcher_pid; run_status=$?
wait
echo "both jobs succeeded; wait returned $wait_status, and run $run_status"
[ "$wait_status $run_status" = "0 0" ] || exit 1
