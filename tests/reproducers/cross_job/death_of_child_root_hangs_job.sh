#!/bin/bash
# With --on-failure tolerate, a child's rank 0 dies in MPI_Init between the child's fence and its connection. Its other
# rank then waits for ever, and so does the job. CONTROL=1 lets rank 0 die before that fence.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program child_root_death openmpi
# The child's prolog stops the parent, which widens that interval.
printf '#!/bin/sh\n[ -s parent_pid ] && kill -STOP $(cat parent_pid)\nexit 0\n' >prolog && chmod +x prolog || exit 2
"$BANYAN" run -n 1 --on-failure tolerate --task-prolog "$PWD/prolog" --time-limit 40 ./child_root_death \
  $([ "$CONTROL" = 1 ] && echo early || echo late) >output 2>&1 &
wait_for_file child_started
sleep 7
kill -CONT "$(cat parent_pid)"
wait $!
status=$?
cat output
grep -q 'the spawn returned [1-9]' output || fail_setup "the spawn has not failed"
echo "exit status $status"
[ $status = 0 ]
