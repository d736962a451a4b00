#!/bin/bash
# Open MPI 5 programs run unmodified, and the server loads the ranks' own libpmix. Here the user is
# not root, and the program is execute-only. Expected: its MPI session works.
. "$(dirname "$0")/../guards/guards_users.sh"
. "$(dirname "$0")/../mpi/mpi_common.sh"
prepare_work_directory
build_mpi_steps openmpi5
[ "${CONTROL:-0}" = 1 ] || chmod 711 mpi_steps
$AS_OWNER "$B" run --local-nodes 2 --ppn 2 --time-limit 60 ./mpi_steps session_open session_close </dev/null
status=$?
echo "exit status $status, expected 0"
case $status in 0 | 1) exit "$status" ;; *) exit 2 ;; esac
