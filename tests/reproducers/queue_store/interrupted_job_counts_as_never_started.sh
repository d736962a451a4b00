#!/bin/bash
# A job runs when its tree dies, and its --time-limit expires before the resume. Its result then says that it was
# queued and had no attempt. CONTROL=1 omits the limit.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
get_field() { python3 -c "import json, sys; print(json.load(sys.stdin)['$1'][0]['$2'])"; }
"$BANYAN" start "${tree[@]}" --local-nodes 1 --ppn 1 || exit 2
[ "$CONTROL" = 1 ] || options=(--time-limit 4)
job_id=$("$BANYAN" run "${tree[@]}" --detach --output none "${options[@]}" sh -c 'echo $BANYAN_DAEMON_PID >pid; sleep 60') || exit 2
wait_until test -s pid
pids=("$("$BANYAN" status "${tree[@]}" --json | get_field trees root_pid)" "$(cat pid)")
kill -STOP "${pids[@]}" && kill -KILL "${pids[@]}" || exit 2
sleep 4
"$BANYAN" start "${tree[@]}" --resume --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" wait "${tree[@]}" "$job_id"
attempt_count=$("$BANYAN" jobs "${tree[@]}" --json | get_field jobs attempt_count) || exit 2
echo "attempt_count: $attempt_count; expected 1"
[ "$attempt_count" = 1 ]
