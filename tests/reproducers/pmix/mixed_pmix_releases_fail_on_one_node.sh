#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# On one node, a wrapper runs a program with PMIx 3.2 and then one with PMIx 4.2. The second crashes in MPI_Init.
# CONTROL=1 runs only the second program.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi4
mv mpi_steps pmix3_steps
build_mpi_steps openmpi
ulimit -c 0
first_program=$([ "$CONTROL" = 1 ] && echo true || echo ./pmix3_steps init ring finalize)
"$BANYAN" run --time-limit 20 -n 2 sh -c "$first_program && echo ready && ./mpi_steps init ring finalize" >output 2>&1
status=$?
grep -q '^ready' output || exit 2
grep '^banyan:' output
echo "exit status $status, expected 0"
[ $status = 0 ]
