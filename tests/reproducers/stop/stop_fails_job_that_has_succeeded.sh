#!/bin/bash
# A job's only rank exits with 0 during a 3 s pause of its daemon. `stop --keep-queue` is run 2 s after that exit.
# The job must keep status 0, and its dependent must run after the resume. CONTROL=1 omits the pause.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree a.tree --detach --output none -n 1 "$@"; }
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
job_id=$(submit_job sh -c 'echo $BANYAN_DAEMON_PID >daemon_pid; until [ -e release ]; do sleep 0.02; done; touch has_exited') || exit 2
dependent_id=$(submit_job --after "$job_id" true 2>/dev/null) || exit 2
"$BANYAN" nodes drain --tree a.tree --node-indexes 0-2 || exit 2
wait_until test -s daemon_pid
[ -n "$CONTROL" ] || kill -STOP "$(cat daemon_pid)" || exit 2
touch release
wait_until test -e has_exited
sleep 2
"$BANYAN" stop --tree a.tree --keep-queue & stop_pid=$!
sleep 0.5
[ -n "$CONTROL" ] || kill -CONT "$(cat daemon_pid)"
wait "$stop_pid" && "$BANYAN" start --tree a.tree --resume --local-nodes 3 --ppn 1 || exit 2
statuses=$(for id in "$job_id" "$dependent_id"; do timeout 20 "$BANYAN" wait --tree a.tree "$id"; echo $?; done | xargs)
echo "statuses: $statuses; expected: 0 0"
[ "$statuses" = "0 0" ] || exit 1
