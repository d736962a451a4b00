#!/bin/bash
# Rank 2 exits with 3 while an ancestor of its daemon pauses. Node 7's daemon crashes later, and the pause lasts until it is
# declared dead. The job's status must be that of the first cause. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/first_cause.sh"
"$BANYAN" run --local-nodes 8 --ppn 1 --radix 2 --on-failure continue --time-limit 30s --log events sh -c "$RANK_SCRIPT" </dev/null &
launcher_pid=$!
fail_first_rank $([ "$CONTROL" = 1 ] && echo unpaused)
kill -KILL "$(cat daemon.7)"; wait_until grep -q node_dead events
resume_daemons
for rank in {0..6}; do echo 0 >status.$rank; done
wait $launcher_pid; status=$?
echo "status $status; expected 3"
case $status in 3) exit 0 ;; 125) exit 1 ;; *) exit 2 ;; esac
