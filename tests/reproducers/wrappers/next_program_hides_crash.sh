#!/bin/bash
# Known issue: see docs/known-issues.md.
# A wrapper runs two MPI programs in sequence, and rank 1's first program is killed. That rank's second program then
# waits in MPI_Init while its peers wait in the first program, for ever. CONTROL=1 omits the second program.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
second_program=$([ "$CONTROL" = 1 ] && echo true || echo ./mpi_steps init barrier finalize)
"$BANYAN" run --time-limit 13 --local-nodes 2 --ppn 2 sh -c \
  "./mpi_steps init barrier print:initialized sleep:0.5 1/kill finalize; $second_program" >output 2>&1
exit_status=$?
cat output
[ "$(grep -c '^rank . initialized' output)" = 4 ] || exit 2
echo "exit status $exit_status, expected a failure that names rank 1"
[ $exit_status != 0 ] && [ $exit_status != 124 ] && grep -q '^banyan: .*rank 1 ' output
