#!/bin/bash
# Open MPI 5 programs run unmodified, and the server loads the ranks' own libpmix. Here the user is
# not root, and the program is execute-only. Expected: its MPI session works.
. "$(dirname "$0")/../support/users.sh"
. "$(dirname "$0")/../support/mpi.sh"
prepare_work_directory
build_mpi_steps openmpi5
[ "${CONTROL:-0}" = 1 ] || chmod 711 mpi_steps
for placement in '-n 2' '--local-nodes 2 --ppn 2'; do
  $AS_OWNER "$BANYAN" run $placement --time-limit 60 ./mpi_steps session_open session_close </dev/null
  status=$?
  echo "$placement: exit status $status, expected 0"
  case $status in 0) ;; 1) exit 1 ;; *) exit 2 ;; esac
done
