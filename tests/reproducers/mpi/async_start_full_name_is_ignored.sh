#!/bin/bash
# With --on-failure continue, a death after MPI_Init kills all survivors if the asynchronous start-up is selected with
# the parameter's full name, ompi_async_mpi_init. CONTROL=1 uses async_mpi_init.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
"$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 2 --mca pmix_base_async_modex 1 \
  --mca pmix_base_collect_data 0 --mca "$([ "$CONTROL" = 1 ] || echo ompi_)async_mpi_init" 1 \
  ./mpi_steps init barrier print:initialized sleep:1 1/kill sleep:1 finalize print:finished >output 2>&1
sort output
[ "$(grep -c initialized output)" = 4 ] || exit 2
survivor_count=$(grep -c finished output)
echo "$survivor_count of 3 survivors finished"
[ "$survivor_count" = 3 ]
