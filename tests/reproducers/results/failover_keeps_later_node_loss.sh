#!/bin/bash
# Rank 2 exits with 3 while an ancestor of its daemon pauses, and node 7's daemon crashes later. The root ends the job for that, and
# crashes before the pause ends. The job's status must be that of the first cause. CONTROL=1 keeps the root.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-11]' --ppn 1 --radix 3 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 12 --on-failure abort --time-limit 30s sh -c "$RANK_SCRIPT") || exit 2
fail_first_rank
kill -KILL "$(cat daemon.7)"; wait_for_rank_exit 5
[ "$CONTROL" = 1 ] || kill -KILL "$root_pid"
resume_daemons
"$BANYAN" wait --tree a.tree "$job_id"; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 125) exit 1 ;; *) exit 2 ;; esac
