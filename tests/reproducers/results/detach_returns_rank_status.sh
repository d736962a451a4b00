#!/bin/bash
# `run --detach` must return 0 for a job whose rank fails, and `wait` the rank's status. Here rank 0 exits with 3
# while the other node is still starting its 300 ranks. CONTROL=1 delays the exit until `run` has returned.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --spawn local --hosts a:1,b:300 || exit 2
[ -n "$CONTROL" ] || touch trigger
job_id=$("$BANYAN" run --tree a.tree --detach --output none -n 1 sh -c 'until [ -e trigger ]; do sleep 0.05; done; exit 3' : -n 300 sleep 60)
run_status=$?; touch trigger
"$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
echo "run --detach: status $run_status (expected 0); wait: status $wait_status (expected 3)"
[ $wait_status = 3 ] || exit 2
[ $run_status = 0 ] || exit 1
