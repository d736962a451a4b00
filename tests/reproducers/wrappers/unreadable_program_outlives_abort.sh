#!/bin/bash
# MPICH 5 returns from MPI_Abort, so banyan stops that process. Here the user is not root, and the program is execute-only
# unless CONTROL=1. The wrapper prints the first change of its child's state, which must be a stop.
. "$(dirname "$0")/../support/users.sh"
. "$(dirname "$0")/../support/mpi.sh"
prepare_work_directory
build_mpi_steps mpich5
[ "${CONTROL:-0}" = 1 ] || chmod 711 mpi_steps
wrapper='
import os, signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD, signal.SIGTERM])
child = subprocess.Popen(sys.argv[1:], close_fds=False)
print("stopped" if signal.sigwaitinfo([signal.SIGCHLD]).si_code in (os.CLD_STOPPED, os.CLD_CONTINUED) else "exited")
child.kill()'
$AS_OWNER "$BANYAN" run -n 2 --time-limit 60 /usr/bin/python3 -c "$wrapper" ./mpi_steps init 0/abort:7 sleep:3 </dev/null >output
[ $? = 7 ] || exit 2
grep stopped output
