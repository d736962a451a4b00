#!/bin/bash
# A tree with 16,000 queued members. One node freezes, and the root crashes 3 s later.
# The surviving rank's fence must fail within 10 s of the freeze, and an attached job must survive.
# CONTROL=1 queues one member. Needs 6 GB of memory.
[ $$ = 1 ] || exec unshare --net --pid --mount --fork --mount-proc --kill-child bash "$0"
ip link set lo up || exit 2
source "$(dirname "$0")/../support/common.sh"
compile_program tree_fence_timer
node_count=${NODE_COUNT:-128}; member_count=16000; [ -n "$CONTROL" ] && member_count=1
get_root_pid() { "$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'; }
"$BANYAN" start --tree a.tree --local-nodes $node_count --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --detach -n 2 --output 'rank.%t' ./tree_fence_timer >/dev/null || exit 2
"$BANYAN" run --tree a.tree -n 1 sh -c 'touch started; until [ -e release ]; do sleep 0.2; done' </dev/null & launcher_pid=$!
until [ -e started ]; do kill -0 $launcher_pid || exit 2; sleep 0.1; done
"$BANYAN" nodes drain --tree a.tree --node-indexes 0-$((node_count - 1)) || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --members $member_count -n $member_count --output none true >/dev/null || exit 2
root_pid=$(get_root_pid); sleep 2
failure_time_ms=$(date +%s%3N)
kill -STOP "$(awk '{print $2}' rank.1)" || exit 2
sleep 3
kill -KILL "$root_pid" || exit 2
for _ in $(seq 600); do [ -s rank.0 ] && break; sleep 0.1; done
read -r _ end_time_ms outcome <rank.0 || { echo "the fence did not return within 60 s"; exit 1; }
"$BANYAN" log --tree a.tree | grep -E 'root_elected|root_recovered|node_dead' | cut -c1-110
ss -Htinp | grep -A1 "pid=$(get_root_pid)," | grep -o 'bytes_received:[0-9]*' |
  awk -F: '{total += $2; if ($2 > largest) largest = $2} END {printf "the new root received %d MB, at most %d MB on one link\n", total / 1e6, largest / 1e6}'
touch release; wait $launcher_pid; attached_status=$?
echo "an attached job on a healthy node ended with status $attached_status"
echo "the fence returned '$outcome' $((end_time_ms - failure_time_ms)) ms after the node's failure"
[ $((end_time_ms - failure_time_ms)) -le 10000 ] && [ $attached_status = 0 ] || exit 1
