#!/bin/bash
# Known issue: see docs/known-issues.md.
# A program finalizes its only MPI session and opens another, which crashes MPICH 4.0 and Intel MPI. CONTROL=1 omits the second session.
# LIBRARY selects another MPI library, and LAUNCHER another launcher.
. "$(dirname "$0")/../support/mpi.sh"
ulimit -c 0
build_mpi_steps "${LIBRARY:-mpich}"
second_session=$([ "$CONTROL" = 1 ] || echo session_open session_close)
[ -n "$LAUNCHER" ] && export BANYAN_RANK=0 BANYAN_SIZE=2  # mpi_steps reads them, and other launchers do not set them.
timeout 25 ${LAUNCHER:-"$BANYAN" run} -n 2 ./mpi_steps session_open session_close print:closed $second_session >output
exit_status=$?
echo "exit status $exit_status, expected 0"
grep -q closed output || exit 2
[ $exit_status = 0 ]
