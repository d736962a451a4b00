#!/bin/bash
# All ranks exit with 0 after 1 s of a time limit of 3 s. A pause of 2.7 s of one daemon, whose own
# rank has already exited, gives the job status 124. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" run --local-nodes 4 --ppn 1 --radix 2 --time-limit 3s sh -c '
  echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK; [ $BANYAN_RANK = 0 ] || sleep 1' &
launcher_pid=$!
for _ in {1..3000}; do [ -s daemon.0 ] && break; sleep 0.01; done
[ -s daemon.0 ] || exit 2
sleep 0.6
if [ "$CONTROL" != 1 ]; then kill -STOP "$(cat daemon.0)"; sleep 2.7; kill -CONT "$(cat daemon.0)"; fi
wait $launcher_pid; status=$?
echo "status $status; expected 0"
case $status in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
