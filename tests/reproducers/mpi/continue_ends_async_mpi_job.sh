#!/bin/bash
# With --on-failure continue and Open MPI's fully asynchronous start-up, a death after MPI_Init kills all survivors
# when the first ones call MPI_Finalize. CONTROL=1 keeps the barrier in MPI_Init.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi
"$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 2 --mca pmix_base_async_modex 1 \
  --mca pmix_base_collect_data 0 --mca async_mpi_init "$([ "$CONTROL" = 1 ] && echo 0 || echo 1)" \
  ./mpi_steps init barrier print:initialized sleep:1 1/kill sleep:1 finalize print:finished >output 2>&1
sort output
[ "$(grep -c initialized output)" = 4 ] || exit 2
survivor_count=$(grep -c finished output)
echo "$survivor_count of 3 survivors finished"
[ "$survivor_count" = 3 ]
