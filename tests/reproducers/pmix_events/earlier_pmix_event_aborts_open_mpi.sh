#!/bin/bash
# Rank 0 sends a PMIx event with an application-defined code. Each rank then runs an Open MPI 5 program, whose default handler
# gets the cached event and aborts the job. CONTROL=1 sends no event.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps openmpi5 pmix_event_steps.c
build_mpi_steps openmpi5
notify_step=$([ "$CONTROL" = 1 ] || echo 0/notify:1)
"$BANYAN" run --time-limit 25 --local-nodes 2 --ppn 1 sh -c \
  "./pmix_steps register:1 fence $notify_step fence count && ./mpi_steps init barrier sleep:0.5 finalize" >output 2>&1
exit_status=$?
cat output
echo "exit status $exit_status"
grep -q 'An error occurred in PMIx Event Notification' output && exit 1
[ $exit_status = 0 ] || exit 2
