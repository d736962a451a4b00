#!/bin/bash
# The status is that of the first cause. Rank 1's Open MPI 5 program exits with 43 behind a
# wrapper, and rank 0 aborts because it has lost that peer. A pause of rank 1's banyan-pmix stands for
# its scheduling delay on a loaded node. Expected: status 43, as in release 0.2.0.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi5
[ "${CONTROL:-0}" = 1 ] && COMMAND_PREFIX=exec  # omits the wrapper
cat >job.sh <<'SCRIPT'
echo "$BANYAN_DAEMON_PID" >"daemon.$BANYAN_RANK"
$1 ./mpi_steps init ring 1/print:ready 1/sleep:1 1/exit:43 ring finalize
status=$?
sleep 0.1
exit "$status"
SCRIPT
"$BANYAN" run --pmix-client system --local-nodes 2 --time-limit 60 sh job.sh $COMMAND_PREFIX </dev/null >output & launcher_pid=$!
for _ in $(seq 1000); do grep -q ready output && break; sleep 0.05; done
server_pid=$(pgrep -P "$(cat daemon.1)" -x banyan-pmix) || exit 2
kill -STOP "$server_pid"; sleep 1.5; kill -CONT "$server_pid" 2>/dev/null
wait "$launcher_pid"
status=$?
echo "exit status $status, expected 43"
case $status in 43) exit 0 ;; 14) exit 1 ;; *) exit 2 ;; esac
