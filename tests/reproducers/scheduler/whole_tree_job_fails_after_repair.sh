#!/bin/bash
# A job without -n and --ppn takes all 8 slots of hosts with 4, 2 and 2. The first host's daemon crashes and is added again at once,
# so the tree has the same hosts and slots, and the retry must run. With RESUME=1 the queued job is instead resumed on the
# same hosts in another order. CONTROL=1 gives -n 8.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3
start_agents
"$BANYAN" start --tree a.tree --hosts n1:4,n2:2,n3:2 $AGENT_OPTIONS || exit 2
[ -z "$RESUME" ] || "$BANYAN" nodes drain --tree a.tree n1,n2,n3 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait --output none ${CONTROL:+-n 8} --retries 1 sh -c \
  '[ -e is_repaired ] && exit; [ $BANYAN_RANK = 0 ] && echo $BANYAN_DAEMON_PID >daemon_pid; exec sleep 1000') || exit 2
if [ -z "$RESUME" ]; then
  wait_until test -s daemon_pid
  sleep 0.5
  kill -KILL "$(cat daemon_pid)" && touch is_repaired && sleep 0.5 && "$BANYAN" nodes add --tree a.tree n1 || exit 2
else
  "$BANYAN" stop --tree a.tree --keep-queue && touch is_repaired || exit 2
  "$BANYAN" start --tree a.tree --resume --hosts n2:2,n3:2,n1:4 $AGENT_OPTIONS || exit 2
fi
timeout 60 "$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
echo "wait: $wait_status; free slots: $(get_status_field a.tree free_slot_count)"
[ "$wait_status" = 0 ] || exit 1
