#!/bin/bash
# Rank 2 exits with 3 while its daemon's parent pauses for 0.9 s. Rank 7 exits with 7 half a second
# later. The job's status must be that of the first cause. CONTROL=1 omits the pause.
source "$(dirname "$0")/../common.sh"
"$B" run --local-nodes 8 --ppn 1 --radix 2 --time-limit 30s sh -c '
  echo $$ >pid.$BANYAN_RANK; echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK
  until [ -s status.$BANYAN_RANK ]; do sleep 0.02; done; exit $(cat status.$BANYAN_RANK)' &
launcher_pid=$!
for rank in {0..7}; do wait_until test -s daemon.$rank; done
[ "$CONTROL" = 1 ] || kill -STOP "$(cat daemon.0)"
echo 3 >status.2; wait_until test ! -e "/proc/$(cat pid.2)"; sleep 0.5
echo 7 >status.7; sleep 0.4
[ "$CONTROL" = 1 ] || kill -CONT "$(cat daemon.0)"
wait $launcher_pid; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 7) exit 1 ;; *) exit 2 ;; esac
