#!/bin/bash
# The root pauses for 2.5 s just after `run --detach` has printed its ids. `wait` for the last id must return 0, not
# 125 for an unknown job. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 8 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
mkfifo job_ids || exit 2
"$BANYAN" run --tree a.tree --detach --members 2000 -n 2000 --output /dev/null true >job_ids & submitter_pid=$!
job_id=$(head -n 2000 job_ids | tail -n 1)
[ -n "$CONTROL" ] || { kill -STOP "$root_pid" || exit 2; (sleep 2.5; kill -CONT "$root_pid") & }
"$BANYAN" wait --tree a.tree "$job_id"; first_status=$?
wait $submitter_pid && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
wait
echo "the first wait returned $first_status; the job then succeeded"
[ $first_status = 0 ] || exit 1
