#!/bin/bash
# Each rank runs two MPI programs in turn. If the first one ends without MPI_Finalize only on rank 1, the job must end and
# name that rank. If it does on all ranks, the second one must run, also for longer than the timeout of 10 s.
. "$(dirname "$0")/../mpi/mpi_common.sh"
cat >job.sh <<'SCRIPT'
./mpi_steps init print:ready sleep:99 >"$1.$BANYAN_RANK" & model_pid=$!
until [ -s "$1.0" ] && [ -s "$1.1" ]; do sleep 0.05; done
if [ "$1" = all_ranks ] || [ "$BANYAN_RANK" = 1 ]; then kill -KILL "$model_pid"; fi
wait
./mpi_steps init sleep:10.5 finalize
SCRIPT
for library in openmpi openmpi5 mpich mpich5; do
  mkdir $library && cd $library && build_mpi_steps $library
  for mode in one_rank all_ranks; do
    { "$B" run --time-limit 60 --local-nodes 2 sh ../job.sh $mode; echo "exit status $?"; } >$mode 2>&1 &
  done
  cd ..
done
wait
grep . ./*/one_rank ./*/all_ranks
[ "$(cat ./*/one_rank | grep -cE '^exit status 1$|program of rank 1 exited without MPI_Finalize')" = 8 ] &&
  [ "$(cat ./*/all_ranks | grep -cx 'exit status 0')" = 4 ]
