#!/bin/bash
# A plain `stop` arrives while `stop --keep-queue` waits for a running job. Both return 0, and the command that writes
# first decides whether the queue survives. A queued job then vanishes without a result. CONTROL=1 omits the plain stop.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
is_stopping() { "$BANYAN" log "${tree[@]}" | grep -q tree_stopping; }
"$BANYAN" start "${tree[@]}" --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" run "${tree[@]}" --detach --output none --kill-timeout 2 sh -c 'trap "" TERM; touch is_running; sleep 60' >/dev/null || exit 2
wait_until test -e is_running
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none true) || exit 2
"$BANYAN" stop "${tree[@]}" --keep-queue & stop_pid=$!
wait_until is_stopping
# The pause only selects the race's winner; without it, half of the runs lose the job.
sleep 0.5; kill -STOP "$stop_pid"
if [ "$CONTROL" = 1 ]; then sleep 2; else timeout 20 "$BANYAN" stop "${tree[@]}"; fi
kill -CONT "$stop_pid"; wait "$stop_pid"; stop_status=$?
"$BANYAN" start "${tree[@]}" --resume --local-nodes 1 --ppn 1 || exit 2
timeout 20 "$BANYAN" wait "${tree[@]}" "$job_id"; job_status=$?
echo "stop --keep-queue: status $stop_status; the queued job after the resume: status $job_status; expected 0 unless the stop failed"
[ "$stop_status" != 0 ] || [ "$job_status" = 0 ]
