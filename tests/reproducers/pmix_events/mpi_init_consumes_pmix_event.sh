#!/bin/bash
# Rank 0 sends a PMIx event. Each rank then runs an Open MPI 4.1 program that registers a handler for it after MPI_Init.
# Open MPI's default handler has taken the cached event, so that handler gets none. CONTROL=1 receives without MPI_Init.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system pmix_event_steps.c
mpicc.openmpi -w "$PROGRAMS/mpi/mpi_event_receiver.c" $(pkg-config --cflags --libs pmix) -o mpi_event_receiver || exit 2
receiver=$([ "$CONTROL" = 1 ] && echo './pmix_steps register:1 await:1 count' || echo ./mpi_event_receiver)
"$BANYAN" run --time-limit 25 --local-nodes 2 --ppn 1 sh -c "./pmix_steps register:1 fence 0/notify:1 await:1 fence && $receiver" \
  >output 2>&1 || { cat output; exit 2; }
cat output
[ "$(grep -cw 'events=1' output)" = 2 ]
