#!/bin/bash
# Failures and successes alternate on host a, so it never has two failures in a row and must not be drained.
# Each failed job's retry is still running when the next job fails. CONTROL=1: each retry ends at once.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts a,b,c,d,e --ppn 1 || exit 2
[ -n "$CONTROL" ] && touch release
for index in 1 2 3; do
  job_ids+=" $("$BANYAN" run --tree a.tree --detach --retries 1 -n 1 --job-name flaky \
    sh -c '[ $BANYAN_RETRY_COUNT = 1 ] || exit 1; until [ -e release ]; do sleep 0.1; done')" || exit 2
  sleep 0.5
  [ $index = 3 ] || "$BANYAN" run --tree a.tree --exclude b,c,d,e -n 1 true || exit 2
done
"$BANYAN" run --tree a.tree --exclude a -n 1 true || exit 2
touch release
"$BANYAN" wait --tree a.tree $job_ids || exit 2
"$BANYAN" log --tree a.tree | grep ' a \[node 0\]' | grep -v job_started | cut -c30-150
! "$BANYAN" log --tree a.tree | grep -q node_drained
