#!/bin/bash
# A tree of four nodes without slot counts takes 1,024 ranks per node. A job of 4 ranks loses a node at its first
# attempt, and must be retried on the other three. CONTROL=1 starts the tree with --ppn 2, which gives fewer slots.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 4 ${CONTROL:+--ppn 2} || exit 2
"$BANYAN" run --tree a.tree -n 4 --retries 1 sh -c '[ $BANYAN_RETRY_COUNT.$BANYAN_RANK = 0.3 ] && kill -KILL $BANYAN_DAEMON_PID; sleep 1'
retry_status=$?
"$BANYAN" run --tree a.tree -n 4 true || exit 2
echo "the job with --retries 1 has status $retry_status; submitted again by hand, it has status 0"
[ $retry_status = 0 ] || exit 1
