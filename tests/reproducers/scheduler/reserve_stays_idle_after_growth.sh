#!/bin/bash
# A tree of 2 nodes and 1 spare grows to 4 nodes and 1 spare. A node dies under a job that uses all 4.
# The death must release the reserve node for the retry. CONTROL=1 starts the tree with that size.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 5
start_agents
[ -z "$CONTROL" ] && hosts=n1,n2,n3 || hosts=n1,n2,n3,n4,n5
"$BANYAN" start --tree a.tree --hosts $hosts --spare-nodes 1 --ppn 1 $AGENT_OPTIONS || exit 2
"$BANYAN" nodes add --tree a.tree n4,n5 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --output none -n 4 --retries 1 sh -c \
  '[ $BANYAN_RETRY_COUNT = 1 ] && exit; [ $BANYAN_RANK = 1 ] && echo $BANYAN_DAEMON_PID >daemon_pid; exec sleep 1000') || exit 2
wait_until test -s daemon_pid
kill -KILL "$(cat daemon_pid)" || exit 2
timeout 60 "$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
echo "wait: $wait_status; live nodes: $(get_status_field a.tree live_nodes); reserve: $(get_status_field a.tree reserve_nodes)"
[ "$wait_status" = 0 ] || exit 1
