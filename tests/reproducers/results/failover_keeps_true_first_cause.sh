#!/bin/bash
# Rank 2 exits with 3, and the job's end kills the others, except rank 0. The root crashes while an ancestor of node 2 pauses, so
# its successor gets the later failures first. They must not replace the cause. CONTROL=1 keeps the root.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-7]' --ppn 1 --radix 2 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 8 --time-limit 30s sh -c "[ \$BANYAN_RANK = 0 ] && trap '' TERM; $RANK_SCRIPT") || exit 2
fail_first_rank unpaused; wait_for_rank_exit 5
kill -STOP "$(cat daemon.0)"
[ "$CONTROL" = 1 ] || kill -KILL "$root_pid"
sleep 1; resume_daemons; echo 0 >status.0
"$BANYAN" wait --tree a.tree "$job_id"; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 143) exit 1 ;; *) exit 2 ;; esac
