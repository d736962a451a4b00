#!/bin/bash
# Known issue: see docs/known-issues.md.
# MPICH 5 returns from MPI_Abort, and runs on until the daemon stops it. A pause of the daemon stands for its scheduling
# delay. CONTROL=1 uses Open MPI, which waits in the call.
. "$(dirname "$0")/../support/mpi.sh"
library=mpich5; [ "$CONTROL" = 1 ] && library=openmpi
build_mpi_steps $library
"$BANYAN" run -n 2 --time-limit 60 sh -c 'echo $BANYAN_DAEMON_PID >daemon; exec "$@"' sh \
  ./mpi_steps init 0/print:ready 0/sleep:0.5 0/abort:7 0/print:continued sleep:30 >output & launcher_pid=$!
for _ in $(seq 1000); do grep -q ready output && break; sleep 0.05; done
daemon_pid=$(cat daemon) || exit 2
kill -STOP "$daemon_pid"; sleep 1; kill -CONT "$daemon_pid"
wait "$launcher_pid"
[ $? = 7 ] || exit 2
! grep continued output
