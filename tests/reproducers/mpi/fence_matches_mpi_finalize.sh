#!/bin/bash
# In a rank that also uses MPI, banyan_finalize has no effect on peers, and MPI_Finalize enters their fence.
. "$(dirname "$0")/../support/common.sh"
cc() { "${MPICC:-mpicc.openmpi}" "$@"; }
compile_program fence_matches_mpi_finalize
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 ./fence_matches_mpi_finalize >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2
