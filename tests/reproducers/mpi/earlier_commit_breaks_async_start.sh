#!/bin/bash
# A wrapper runs a PMIx client that commits, and then an Open MPI program with asynchronous start-up whose rank 0 is
# 4 s late. The peers' gets of its contact data fail after 2 s, and they abort. CONTROL=1 omits the client's commit.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
build_mpi_steps openmpi
"$BANYAN" run --time-limit 30 --local-nodes 2 --ppn 2 --mca pmix_base_async_modex 1 --mca pmix_base_collect_data 0 sh -c \
  "./pmix_steps init $([ "$CONTROL" = 1 ] || echo put:key) finalize && ./mpi_steps 0/sleep:4 init ring barrier finalize"
exit_status=$?
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]
