#!/bin/bash
# The ranks exit with 0 about 2 s before the time limit, while one rank's daemon pauses for 2.7 s. The job must not get status 124.
# CONTROL=1 omits the pause.
source "$(dirname "$0")/../common.sh"
"$B" run --local-nodes 2 --ppn 1 --time-limit 3s sh -c 'echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK; sleep 1' </dev/null &
launcher_pid=$!
for _ in {1..200}; do [ -s daemon.1 ] && break; sleep 0.01; done
[ -s daemon.1 ] || exit 2
sleep 0.6
if [ "$CONTROL" != 1 ]; then kill -STOP "$(cat daemon.1)"; sleep 2.7; kill -CONT "$(cat daemon.1)"; fi
wait $launcher_pid; status=$?
echo "status $status; expected 0"
case $status in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
