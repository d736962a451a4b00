#!/bin/bash
# Three of four nodes lose power (their ports drop packets), so the tree ends without a quorum.
# `banyan stop` must remove the dead tree's file, so that `banyan start` can replace it.
# CONTROL=1: the same daemons crash, and their ports refuse connections.
[ -n "$IN_NAMESPACE" ] || { unshare --map-root-user --net true || exit 2; IN_NAMESPACE=1 exec unshare --map-root-user --net "$0"; }
source "$(dirname "$0")/../support/common.sh"
ip link set lo up || exit 2
"$BANYAN" start --tree tree.json --local-nodes 4 || exit 2
daemon_pids=$("$BANYAN" run --tree tree.json --ppn 1 sh -c '[ $BANYAN_RANK = 0 ] || echo $BANYAN_DAEMON_PID') || exit 2
ports=$(python3 -c 'import json; print(*(node["port"] for node in json.load(open("tree.json"))["nodes"][1:]), sep=",")')
[ -n "$CONTROL" ] || nft -f - <<END || exit 2
table inet outage { chain input { type filter hook input priority 0; tcp dport { $ports } drop; tcp sport { $ports } drop; }; }
END
kill -KILL $daemon_pids
sleep 12
[ -z "$(ss -Hltn)" ] || { echo "a process of the tree still listens"; exit 2; }
echo "no process of the tree is left"
timeout 90 "$BANYAN" stop --tree tree.json; echo "stop: status $?"
"$BANYAN" start --tree tree.json --local-nodes 1; start_status=$?
echo "start: status $start_status"
[ $start_status = 0 ] || exit 1
"$BANYAN" stop --tree tree.json
