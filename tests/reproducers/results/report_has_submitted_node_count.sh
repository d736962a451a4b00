#!/bin/bash
# A queued job of 4 ranks is spread over three nodes after a node's death. Its report must have node_count 3.
# CONTROL=1 submits it after the death.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 || exit 2
"$BANYAN" run --tree a.tree -n 4 sh -c '[ $BANYAN_RANK != 3 ] || echo $BANYAN_DAEMON_PID' >daemon_pid && [ -s daemon_pid ] || exit 2
kill_node() { kill -KILL "$(cat daemon_pid)" || exit 2; sleep 2; }
[ -z "$CONTROL" ] || kill_node
"$BANYAN" nodes drain --tree a.tree --node-indexes 0-3 || exit 2
"$BANYAN" run --tree a.tree -n 4 --time-limit 20 --report report.json sh -c 'echo $BANYAN_DAEMON_PID' >daemon_pids & launcher_pid=$!
sleep 1
[ -n "$CONTROL" ] || kill_node
"$BANYAN" nodes resume --tree a.tree --node-indexes 0-2 && wait $launcher_pid || exit 2
actual_count=$(sort -u daemon_pids | wc -l)
reported_count=$(python3 -c 'import json; print(json.load(open("report.json"))["node_count"])') || exit 2
echo "the job ran on $actual_count nodes; the report has node_count $reported_count"
[ "$actual_count" = "$reported_count" ] || exit 1
