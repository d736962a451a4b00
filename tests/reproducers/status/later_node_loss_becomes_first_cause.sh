#!/bin/bash
# Rank 2 exits with 3 while its daemon's parent pauses for 1.5 s. Half a second later node 7's daemon crashes. The job's status must
# be that of the first cause. CONTROL=1 omits the pause.
source "$(dirname "$0")/../common.sh"
"$B" run --local-nodes 8 --ppn 1 --radix 2 --on-failure continue --time-limit 30s sh -c '
  echo $$ >pid.$BANYAN_RANK; echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK
  until [ -e stop ]; do [ -e fail.$BANYAN_RANK ] && exit 3; sleep 0.02; done' </dev/null &
launcher_pid=$!
for rank in {0..7}; do wait_until test -s daemon.$rank; done
[ "$CONTROL" = 1 ] || kill -STOP "$(cat daemon.0)"
touch fail.2; wait_until test ! -e "/proc/$(cat pid.2)"; sleep 0.5
kill -KILL "$(cat daemon.7)"; sleep 0.9
[ "$CONTROL" = 1 ] || kill -CONT "$(cat daemon.0)"
touch stop
wait $launcher_pid; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 125) exit 1 ;; *) exit 2 ;; esac
