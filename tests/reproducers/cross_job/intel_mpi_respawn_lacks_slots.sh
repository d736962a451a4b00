#!/bin/bash
# Known issue: see docs/known-issues.md.
# An Intel MPI parent disconnects from its children, and spawns again into their slots. They spin in MPI_Finalize while it
# waits for the launcher, so the spawn is refused. CONTROL=1 has slots for both spawns.
. "$(dirname "$0")/../support/cross_job.sh"
[ -d "$MPI_DIRECTORY/intel" ] || exit 77
build_mpi_program mpi_calls intel
"$BANYAN" run --local-nodes 1 --ppn "$([ "$CONTROL" = 1 ] && echo 5 || echo 3)" -n 1 --time-limit 60 \
  ./mpi_calls spawn:1:2:disconnect:9 disconnect:1 spawn:2:2:disconnect:9 disconnect:2 >output 2>&1
cat output
grep -q '^disconnect:1 status=0' output || fail_setup "the first spawn failed"
grep -q '^disconnect:2 status=0' output
