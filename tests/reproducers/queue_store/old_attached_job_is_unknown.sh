#!/bin/bash
# `wait` and `--after` must know a finished job, however old. Here it is an attached one, followed by 200 attached jobs
# and by enough events to rotate the log twice. CONTROL=1 submits it with --detach.
. "$(dirname "$0")/../support/resident_tree.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 8 || exit 2
"$BANYAN" run --tree a.tree ${CONTROL:+--detach} --output none -n 1 sh -c 'echo $BANYAN_JOB_ID >job_id' >/dev/null || exit 2
wait_until test -s job_id
"$BANYAN" wait --tree a.tree "$(cat job_id)" || exit 2
for _ in $(seq 200); do "$BANYAN" run --tree a.tree -n 1 true || exit 2; done
# A long name only makes the log rotate after fewer jobs.
name=$(head -c 1500 /dev/zero | tr '\0' n)
for _ in 1 2 3; do
  "$BANYAN" wait --tree a.tree $("$BANYAN" run --tree a.tree --detach --no-wait --job-name "$name" --output none --members 1200 -n 1200 true 2>/dev/null) || exit 2
done
"$BANYAN" wait --tree a.tree "$(cat job_id)"; wait_status=$?
"$BANYAN" run --tree a.tree --after "$(cat job_id)" -n 1 true; run_status=$?
echo "wait: $wait_status; run --after: $run_status; expected: 0 and 0"
[ "$wait_status $run_status" = "0 0" ] || exit 1
