#!/bin/bash
# Known issue: see docs/known-issues.md.
# With --on-failure continue, rank 1 dies and the others call MPI_Barrier. They must not still wait when 10 s have passed.
# CONTROL=1 uses the default policy.
. "$(dirname "$0")/../support/mpi.sh"
policy=$([ "$CONTROL" = 1 ] && echo auto || echo continue)
for library in ${LIBRARIES:-openmpi mpich}; do
  build_mpi_steps $library
  mv mpi_steps $library
  "$BANYAN" run --time-limit 14 --on-failure $policy --local-nodes 2 --ppn 1 ./$library init barrier 1/sleep:0.5 1/print:dying 1/kill \
    barrier print:returned >$library.log 2>&1 &
done
wait
grep -E '^(banyan:|rank )' ./*.log
[ -z "$(grep -L dying ./*.log)" ] || exit 2
! grep -q 'time limit' ./*.log
