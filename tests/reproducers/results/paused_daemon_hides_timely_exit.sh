#!/bin/bash
# A rank exits with 0 after 3 s of a time limit of 5 s, while its daemon pauses until 5.5 s. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" run --local-nodes 2 --ppn 1 --time-limit 5s sh -c \
  '[ $BANYAN_RANK = 0 ] || { echo $BANYAN_DAEMON_PID >daemon.pid; until [ -e trigger ]; do sleep 0.02; done; }' </dev/null &
launcher_pid=$!
sleep 3; wait_until test -s daemon.pid
[ "$CONTROL" = 1 ] || kill -STOP "$(cat daemon.pid)"
touch trigger
if [ "$CONTROL" != 1 ]; then sleep 2.5; kill -CONT "$(cat daemon.pid)"; fi
wait $launcher_pid; status=$?
echo "status $status; expected 0"
case $status in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
