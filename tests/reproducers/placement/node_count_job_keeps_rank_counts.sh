#!/bin/bash
# A job with --nodes 2 must run on any two nodes that have enough free slots in all. CONTROL=1 omits --nodes.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
options=(--nodes 2); [ -n "$CONTROL" ] && options=()
failure_count=0
check_layout() {  # EXPECTED_NODE_INDEXES
  local actual; actual=$(sort -n layout | cut -d' ' -f2 | xargs)
  echo "node index of each rank: $actual (expected $1)"
  [ "$actual" = "$1" ] || { [ -n "$CONTROL" ] && [ -n "$actual" ]; } || failure_count=$((failure_count + 1))
}
run_job() { "$BANYAN" run --tree "$1" "${options[@]}" -n "$2" --time-limit 10 sh -c 'echo $BANYAN_RANK $BANYAN_NODE_INDEX' >layout; }

# The job has 3 + 2 ranks, and 2 + 4 slots are free.
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 4 || exit 2
"$BANYAN" run --tree a.tree --detach -n 2 sleep 60 >/dev/null || exit 2
run_job a.tree 5; check_layout "0 0 1 1 1"

# The job is queued with 3 + 3 ranks, and a death leaves 4 + 1 + 2 slots.
"$BANYAN" start --tree b.tree --spawn local --hosts a:4,b:4,c:1,d:2 || exit 2
daemon_pid=$("$BANYAN" run --tree b.tree --exclude b,c,d -n 1 printenv BANYAN_DAEMON_PID) || exit 2
"$BANYAN" nodes drain --tree b.tree --node-indexes 0-3 || exit 2
run_job b.tree 6 & launcher_pid=$!
until "$BANYAN" jobs --tree b.tree | grep -q ' queued '; do kill -0 $launcher_pid || exit 2; sleep 0.05; done
kill -KILL "$daemon_pid" || exit 2
for _ in $(seq 200); do "$BANYAN" log --tree b.tree | grep -q node_dead && break; sleep 0.05; done
"$BANYAN" nodes resume --tree b.tree --node-indexes 1-3 || exit 2
wait $launcher_pid; check_layout "0 0 0 0 1 1"
[ $failure_count = 0 ] || exit 1
