#!/bin/bash
# A script runs a libbanyan program, which crashes on rank 1, and then an Open MPI program, which rank 1 starts first. With --on-failure continue that program
# hangs in MPI_Init on every rank, because the daemon ignores the dead rank's fence. It must finish or fail. CONTROL=1 omits the crash.
. "$(dirname "$0")/../support/mpi.sh"
compile_program crash_after_last_fence
build_mpi_steps "${LIBRARY:-openmpi}"
SECONDS=0
timeout 60 "$BANYAN" run --time-limit 14 --on-failure "${POLICY:-continue}" --local-nodes "${NODE_COUNT:-1}" -n 2 \
  sh -c './crash_after_last_fence; sleep $((7 - 2 * BANYAN_RANK)); ./mpi_steps init barrier print:finished finalize' </dev/null >output 2>&1
status=$?
cat output
echo "exit status $status after $SECONDS s"
[ $SECONDS -lt 14 ]
