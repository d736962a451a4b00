#!/bin/bash
# The only rank exits with 0 after 1 s of a 3 s limit, while the launcher has SIGSTOP for 4 s.
# Expected: status 0, because SIGSTOP only stalls output.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && pause_time=0 || pause_time=4
"$BANYAN" run -n 1 --time-limit 3 --log events.log sh -c 'sleep 1; seq 100000' >output.txt &
launcher_pid=$!
sleep 0.5; kill -STOP $launcher_pid; sleep $pause_time; kill -CONT $launcher_pid
wait $launcher_pid; exit_status=$?
"$BANYAN" log events.log | grep 'job_finished.*status 0' || exit 2
echo "status $exit_status with $(wc -l < output.txt) of 100000 lines"
[ "$exit_status" = 0 ] || exit 1
