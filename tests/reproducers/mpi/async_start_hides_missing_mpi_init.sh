#!/bin/bash
# With --on-failure continue and Open MPI's fully asynchronous start-up, a job whose second node's ranks exit with 0
# without MPI_Init gets status 0 and no message. CONTROL=1 keeps the barrier in MPI_Init.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
"$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 2 --mca pmix_base_async_modex 1 \
  --mca pmix_base_collect_data 0 --mca async_mpi_init "$([ "$CONTROL" = 1 ] && echo 0 || echo 1)" \
  ./mpi_steps 2,3/exit:0 init finalize print:finished
exit_status=$?
echo "exit status $exit_status, expected 1"
case $exit_status in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
