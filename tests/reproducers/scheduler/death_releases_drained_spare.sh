#!/bin/bash
# One of two reserve nodes is drained, which `status` does not show. A death releases that node, so the retry waits
# for ever beside the healthy reserve node. CONTROL=1 omits the drain.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
"$BANYAN" start "${tree[@]}" --spawn local --hosts a,b,c,d --spare-nodes 2 --ppn 1 || exit 2
[ "$CONTROL" = 1 ] || "$BANYAN" nodes drain "${tree[@]}" c || exit 2
[ "$CONTROL" = 1 ] || "$BANYAN" status "${tree[@]}" | grep drained || exit 1
job_id=$("$BANYAN" run "${tree[@]}" --detach --output none -n 2 --retries 1 sh -c \
  '[ $BANYAN_RETRY_COUNT = 1 ] || { echo $BANYAN_DAEMON_PID >pid.$BANYAN_RANK; exec sleep 60; }') || exit 2
wait_until test -s pid.1
kill -KILL "$(cat pid.1)" || exit 2
timeout 20 "$BANYAN" wait "${tree[@]}" "$job_id"; exit_status=$?
"$BANYAN" status "${tree[@]}"
echo "wait: status $exit_status (124: still queued after 20 s); expected 0"
[ "$exit_status" = 0 ]
