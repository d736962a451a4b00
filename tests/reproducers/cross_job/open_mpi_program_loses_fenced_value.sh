#!/bin/bash
# In a program that has called Open MPI's MPI_Init, a PMIx_Fence across jobs counts as a disconnection, so its
# values are freed when the other job ends. CONTROL=1 omits MPI_Init.
. "$(dirname "$0")/../support/cross_job.sh"
build_mixed_program
start_tree --local-nodes 2 --ppn 1
export SKIP_MPI=$CONTROL
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./mpi_with_pmix fence reader writer writer_ended >reader.log 2>&1 &
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./mpi_with_pmix fence writer reader >writer.log 2>&1 || fail_setup "$(cat writer.log)"
sleep 1
touch writer_ended
wait $!
cat reader.log
grep -q 'fence: status=0' reader.log || fail_setup "the fence failed"
grep -q 'get: status=0' reader.log
