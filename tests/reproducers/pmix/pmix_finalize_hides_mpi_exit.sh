#!/bin/bash
# After PMIx_Finalize in an MPICH rank, an exit with 0 before MPI_Finalize is no death, and the job hangs.
# CONTROL=1 omits the PMIx calls.
. "$(dirname "$0")/../support/mpi.sh"
mpicc.mpich -w "$PROGRAMS/mpi/pmix_finalize_hides_mpi_exit.c" $(pkg-config --cflags --libs pmix) -o program || exit 2
"$BANYAN" run --time-limit 12 --local-nodes 2 --ppn 2 ./program ${CONTROL:+control}
case $? in 1) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
