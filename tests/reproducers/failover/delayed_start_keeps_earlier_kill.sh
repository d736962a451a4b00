#!/bin/bash
# Node 2 votes on the job's preparation, and gets the order to start 2 s late. Later, it misses a `banyan kill`, its rank then exits with 3,
# and the root crashes. The job's status must be that of the kill. This is the opposite order of delayed_failure_loses_to_later_kill.sh.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-11]' --ppn 1 --radix 3 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
"$BANYAN" run --tree a.tree -n 12 sh -c 'echo $BANYAN_DAEMON_PID >node.$BANYAN_RANK' </dev/null || exit 2
kill -STOP "$(<node.7)"
(sleep 0.5; kill -STOP "$(<node.2)"; kill -CONT "$(<node.7)"; sleep 2; kill -CONT "$(<node.2)") &
job_id=$("$BANYAN" run --tree a.tree --detach -n 12 --time-limit 30s sh -c "$RANK_SCRIPT") || exit 2
for rank in {0..7}; do wait_until test -s daemon.$rank; done
kill -STOP "$(<daemon.0)"; wait_until is_daemon_stopped 0
"$BANYAN" kill --tree a.tree "$job_id" 2>/dev/null &
wait_for_rank_exit 5
echo 3 >status.2; wait_for_rank_exit 2
kill -KILL "$root_pid"
resume_daemons
"$BANYAN" wait --tree a.tree "$job_id" 2>message; status=$?
echo "status $status: $(<message); expected 143, from banyan kill"
[ $status = 143 ] && grep -q 'ended by banyan kill' message
