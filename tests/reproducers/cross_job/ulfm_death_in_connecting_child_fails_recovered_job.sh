#!/bin/bash
# With --with-ft ulfm, a child's rank that dies while it connects to its parent fails the job, although the survivors
# spawn again and finish. CONTROL=1 lets that rank die before its MPI_Init.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program death_during_spawn openmpi5
export OMPI_MCA_coll=^ucc,han
"$BANYAN" run -n 3 --with-ft ulfm --time-limit 90 ./death_during_spawn $([ "$CONTROL" = 1 ] && echo early_child || echo child) >output 2>&1
status=$?
grep '^attempt\|^banyan' output
grep -q 'attempt .: replaced' output || fail_setup "the survivors have not recovered: $(cat output)"
echo "exit status $status"
[ $status = 0 ]
