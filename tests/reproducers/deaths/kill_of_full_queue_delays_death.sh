#!/bin/bash
# One of 128 nodes freezes, and 3 s later the operator kills 16,000 queued members of another ensemble.
# The surviving rank's fence must fail within 10 s of the freeze. CONTROL=1 kills one member. Needs several GB of memory.
source "$(dirname "$0")/../support/common.sh"
compile_program tree_fence_timer
node_count=${NODE_COUNT:-128}; killed_count=16000; [ -n "$CONTROL" ] && killed_count=1
"$BANYAN" start --tree a.tree --local-nodes $node_count --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --detach -n 2 --output 'rank.%t' ./tree_fence_timer >/dev/null || exit 2
"$BANYAN" nodes drain --tree a.tree --node-indexes 0-$((node_count - 1)) || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --members 16000 -n 16000 --output none true >ids.txt || exit 2
"$BANYAN" status --tree a.tree >/dev/null || exit 2
failure_time_ms=$(date +%s%3N)
kill -STOP "$(awk '{print $2}' rank.1)" || exit 2
sleep 3
"$BANYAN" kill --tree a.tree $(tail -n $killed_count ids.txt) || exit 2
for _ in $(seq 600); do [ -s rank.0 ] && break; sleep 0.1; done
read -r _ end_time_ms outcome <rank.0 || { echo "the fence did not return within 60 s"; exit 1; }
"$BANYAN" log --tree a.tree | grep -E 'root_|node_dead' | cut -c1-110
echo "the fence returned '$outcome' $((end_time_ms - failure_time_ms)) ms after the node's failure"
[ $((end_time_ms - failure_time_ms)) -le 10000 ] || exit 1
