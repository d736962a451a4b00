#!/bin/bash
# A server with --on-failure tolerate loses a client between the exchange of their ranks and PMIx_Connect. Its next
# MPI_Comm_accept on that port must wait for the next client. CONTROL=1 omits the first client.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls openmpi
start_tree --local-nodes 2 --ppn 2
first_accept=$([ "$CONTROL" = 1 ] || echo accept:1)
"$BANYAN" run --tree "$TREE" -n 1 --on-failure tolerate --time-limit 60 ./mpi_calls open:1 publish:1:server create:ready \
  $first_accept create:accepting accept:1 disconnect:1 >server.log 2>&1 &
server_pid=$!
wait_for_file ready
[ "$CONTROL" = 1 ] || "$BANYAN" run --tree "$TREE" -n 2 --time-limit 60 \
  ./mpi_calls 0/lookup:1:server barrier 1/sleep:2 1/crash connect:1 >/dev/null 2>&1
wait_for_file accepting
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 20 ./mpi_calls lookup:1:server connect:1 disconnect:1
wait $server_pid
cat server.log
grep -q '^disconnect:1 status=0' server.log
