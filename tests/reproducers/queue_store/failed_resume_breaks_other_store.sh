#!/bin/bash
# A plain `start` creates a tree while a `start --resume` at the same path waits for a slow host, and then fails.
# The failed command must not change the new tree's store. CONTROL=1 omits that resume.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 1
start_agents
submit_job() {
  "$BANYAN" nodes drain --tree a.tree --node-indexes 0 && "$BANYAN" run --tree a.tree --detach --no-wait --output none "$@" 2>/dev/null
}
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 && submit_job true >/dev/null && "$BANYAN" stop --tree a.tree --keep-queue || exit 2

ip link set v1 nomaster || exit 2
[ -n "$CONTROL" ] || "$BANYAN" start --tree a.tree --resume --hosts n1 --ppn 1 $AGENT_OPTIONS &
sleep 1
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || { echo "the plain start was refused"; exit 0; }
ip link set v1 master br0
wait

job_id=$(submit_job touch has_run) || exit 2
"$BANYAN" stop --tree a.tree --keep-queue; echo "stop --keep-queue: $?; the store has: $(ls a.tree.queue | xargs)"
"$BANYAN" start --tree a.tree --resume --local-nodes 1 --ppn 1 || exit 1
timeout 20 "$BANYAN" wait --tree a.tree "$job_id" && [ -e has_run ] || exit 1
