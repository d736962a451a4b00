#!/bin/bash
# Open MPI 5 starts asynchronously with data collection, and rank 2 is 1.2 s late. Its local peers choose TCP for it while it
# chooses shared memory, and they hang after MPI_Init. CONTROL=1 omits the delay.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi5
delay_s=$([ "$CONTROL" = 1 ] && echo 0 || echo 1.2)
"$BANYAN" run --time-limit 20 --mca pmix_base_async_modex 1 --mca pmix_base_collect_data 1 -n 3 \
  ./mpi_steps "2/sleep:$delay_s" init ring barrier finalize
exit_status=$?
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]
