#!/bin/bash
# Node 4 of five nodes without slot counts is drained. A job of 4 ranks loses a node at its first attempt, and must be
# retried on the three live nodes that are not drained, which have 3,072 slots. CONTROL=1 starts four nodes and drains none.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
if [ -n "$CONTROL" ]; then
  "$BANYAN" start --tree a.tree --local-nodes 4 || exit 2
else
  "$BANYAN" start --tree a.tree --local-nodes 5 && "$BANYAN" nodes drain --tree a.tree --node-indexes 4 || exit 2
fi
"$BANYAN" run --tree a.tree -n 4 --retries 1 --time-limit 16 \
  sh -c '[ $BANYAN_RETRY_COUNT.$BANYAN_RANK = 0.3 ] && kill -KILL $BANYAN_DAEMON_PID; sleep 1'
retry_status=$?
"$BANYAN" run --tree a.tree -n 4 --time-limit 5 true || exit 2
echo "the job with --retries 1 has status $retry_status; submitted again by hand, it has status 0"
[ $retry_status = 0 ] || exit 1
