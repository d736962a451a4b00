#!/bin/bash
# `banyan stop` on a healthy tree with 16,000 queued members must end every daemon. CONTROL=1 queues one member.
[ $$ = 1 ] || exec unshare --net --pid --mount --fork --mount-proc --kill-child bash "$0"
ip link set lo up || exit 2
source "$(dirname "$0")/../support/common.sh"
member_count=16000; [ "$CONTROL" = 1 ] && member_count=1
for attempt in 1 2 3; do
  "$BANYAN" start --tree a.tree --local-nodes 128 --ppn 1 || exit 2
  "$BANYAN" nodes drain --tree a.tree --node-indexes 0-127 || exit 2
  "$BANYAN" run --tree a.tree --detach --no-wait --members $member_count -n $member_count --output none true >/dev/null || exit 2
  sleep 2
  "$BANYAN" stop --tree a.tree; stop_status=$?
  sleep 12
  process_count=$(ps -eo stat,comm | grep -c '^[^Z].* banyan$')
  echo "attempt $attempt: stop returned $stop_status; $process_count banyan processes run 12 s later, expected 0"
  [ "$process_count" = 0 ] || exit 1
done
