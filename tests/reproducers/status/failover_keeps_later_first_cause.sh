#!/bin/bash
# Rank 2 exits with 3 while its daemon's parent is paused, and rank 7 exits with 7 half a second later. The root crashes before the
# parent resumes. The job's status must be that of the first cause. CONTROL=1 keeps the root.
source "$(dirname "$0")/../common.sh"
"$B" start --tree a.tree --spawn local --hosts 'n[0-7]' --ppn 1 --radix 2 || exit 2
root_pid=$("$B" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
job_id=$("$B" run --tree a.tree --detach -n 8 --time-limit 30s sh -c '
  echo $$ >pid.$BANYAN_RANK; echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK
  until [ -s status.$BANYAN_RANK ]; do sleep 0.02; done; exit $(cat status.$BANYAN_RANK)') || exit 2
for rank in {0..7}; do wait_until test -s daemon.$rank; done
kill -STOP "$(cat daemon.0)"
echo 3 >status.2; wait_until test ! -e "/proc/$(cat pid.2)"; sleep 0.4
echo 7 >status.7; sleep 0.3
[ "$CONTROL" = 1 ] || kill -KILL "$root_pid"
kill -CONT "$(cat daemon.0)"
"$B" wait --tree a.tree "$job_id"; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 7) exit 1 ;; *) exit 2 ;; esac
