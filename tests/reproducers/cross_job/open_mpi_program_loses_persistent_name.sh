#!/bin/bash
# In a program that has called Open MPI's MPI_Init, PMIx_Publish ignores PMIX_PERSIST_SESSION, and a
# PMIX_PERSIST_FIRST_READ name ends unread with its rank. CONTROL=1 omits MPI_Init.
. "$(dirname "$0")/../support/cross_job.sh"
build_mixed_program
start_tree --local-nodes 2 --ppn 1
SKIP_MPI=$CONTROL "$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./mpi_with_pmix publish >publisher.log 2>&1
[ "$(grep -c 'status=0' publisher.log)" = 2 ] || fail_setup "$(cat publisher.log)"
SKIP_MPI=1 "$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./mpi_with_pmix lookup >reader.log 2>&1 || fail_setup "$(cat reader.log)"
cat publisher.log reader.log
[ "$(grep -c 'status=0' reader.log)" = 2 ]
