#!/bin/bash
# Rank 0's program crashes below a script that ends with `wait` and has a background monitor. Rank 1 then calls MPI_Abort.
# The job must end; the script allows 100 s. CONTROL=1 omits the `wait`.
. "$(dirname "$0")/../support/namespaces.sh"
mpicc.openmpi "$PROGRAMS/cross_job/crash_and_abort.c" -o crash_and_abort || exit 2
last_command=wait; is_control && last_command=exit
"$BANYAN" run --local-nodes 3 --ppn 1 --on-failure abort --filter-timeout 5 --kill-timeout 1 \
  sh -c "sleep 1000 </dev/null >/dev/null 2>&1 & ./crash_and_abort; $last_command" >output 2>&1 &
launcher_pid=$!
wait_until test -e has_crashed
start_time_s=$SECONDS
poll_command 100 has_exited $launcher_pid && { wait $launcher_pid; echo "status $? after $((SECONDS - start_time_s)) s"; exit 0; }
echo "the job still runs $((SECONDS - start_time_s)) s after the crash and the abort; its output:"; cat output
"$BANYAN" status --ranks
exit 1
