#!/bin/bash
# A rank that uses MPI and libbanyan one after the other has its job ended.
. "$(dirname "$0")/../support/common.sh"
cc() { "${MPICC:-mpicc.openmpi}" "$@"; }
compile_program mpi_and_libbanyan_in_sequence
for order in mpi_last mpi_first; do
  timeout 50 "$BANYAN" run --local-nodes 2 --ppn 2 ./mpi_and_libbanyan_in_sequence $order
  echo "$order: status $?"
done 2>&1 | tee output
[ "$(grep -c 'has finished' output)" = 2 ]
