#!/bin/bash
# Node 7 pauses for 2 s while the job is prepared. Later, rank 2 exits with 3 while an ancestor of its daemon pauses, and `banyan kill`
# follows after 1 s. The root crashes before the pause ends. The job's status must be 3. CONTROL=1 does not delay the preparation.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-11]' --ppn 1 --radix 3 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
slow_daemon_pid=$("$BANYAN" run --tree a.tree -n 12 sh -c '[ $BANYAN_RANK != 7 ] || echo $BANYAN_DAEMON_PID' </dev/null) || exit 2
[ "$CONTROL" = 1 ] || { kill -STOP "$slow_daemon_pid"; (sleep 2; kill -CONT "$slow_daemon_pid") & }
job_id=$("$BANYAN" run --tree a.tree --detach -n 12 --time-limit 30s sh -c "$RANK_SCRIPT") || exit 2
fail_first_rank
"$BANYAN" kill --tree a.tree "$job_id" 2>/dev/null &
wait_for_rank_exit 5
kill -KILL "$root_pid"
resume_daemons
"$BANYAN" wait --tree a.tree "$job_id"; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 143) exit 1 ;; *) exit 2 ;; esac
