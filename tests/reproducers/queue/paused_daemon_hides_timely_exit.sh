#!/bin/bash
# A rank exits with 0 within its time limit of 1 s, while its daemon pauses for 2 s. CONTROL=1 omits the pause.
source "$(dirname "$0")/../common.sh"
signal=STOP; [ "$CONTROL" = 1 ] && signal=CONT
"$B" run --local-nodes 2 --ppn 1 --time-limit 1s sh -c \
  '[ $BANYAN_RANK = 0 ] || { kill -$0 $BANYAN_DAEMON_PID; echo $BANYAN_DAEMON_PID >daemon.pid; }' $signal &
launcher_pid=$!
wait_until test -s daemon.pid
if [ "$CONTROL" != 1 ]; then sleep 2; kill -CONT "$(cat daemon.pid)"; fi
wait $launcher_pid; status=$?
echo "status $status; expected 0"
case $status in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
