#!/bin/bash
# Rank 2 exits with 3 while an ancestor of its daemon pauses. Rank 7 exits with 7 later, and the pause lasts until the root has
# ended the job for that. The job's status must be that of the first cause. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" run --local-nodes 8 --ppn 1 --radix 2 --time-limit 30s sh -c "$RANK_SCRIPT" </dev/null &
launcher_pid=$!
fail_first_rank $([ "$CONTROL" = 1 ] && echo unpaused)
echo 7 >status.7; wait_for_rank_exit 5
resume_daemons
wait $launcher_pid; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 7) exit 1 ;; *) exit 2 ;; esac
