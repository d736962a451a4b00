#!/bin/bash
# With MPICH 5, a service name is cut at its first space, so a lookup returns the port of another service.
# A fix may keep the whole name or refuse it. CONTROL=1 has underscores in place of the spaces.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls mpich5
separator=$([ "$CONTROL" = 1 ] && echo _ || echo ' ')
"$BANYAN" run -n 1 --time-limit 60 ./mpi_calls open:1 "publish:1:member${separator}1" "lookup:2:member${separator}2" create:ended >output 2>&1
cat output
grep -q '^open:1 status=0' output || fail_setup "MPI_Open_port failed"
! grep -q '^lookup.* status=0' output
