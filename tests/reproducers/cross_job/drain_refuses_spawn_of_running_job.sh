#!/bin/bash
# All nodes are drained, as before an upgrade, so that the running jobs can finish. A running job's spawn is then refused,
# although its own node has a free slot. CONTROL=1 omits the drain.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program spawn_command
start_tree --local-nodes 1 --ppn 2
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 30 sh -c \
  'touch started; until [ -e start_spawn ]; do sleep 0.1; done; exec ./spawn_command 1 true' & launcher_pid=$!
wait_for_file started
is_control || "$BANYAN" nodes drain --tree "$TREE" --node-indexes 0 || exit 2
touch start_spawn
wait $launcher_pid; exit_status=$?
echo "status $exit_status; expected 0"
[ $exit_status = 0 ]
