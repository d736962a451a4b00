#!/bin/bash
# `banyan nodes drain HOST` must also work when the command runs on HOST, as a node's health check does.
# CONTROL=1 drains another host.
source "$(dirname "$0")/../support/common.sh"
host=$(hostname)
"$BANYAN" start --tree a.tree --spawn local --hosts "$host,node2,node3" --ppn 1 || exit 2
[ -n "$CONTROL" ] && host=node2
"$BANYAN" nodes drain --tree a.tree "$host"; echo "nodes drain $host: status $?"
"$BANYAN" status --tree a.tree | tee status.txt
grep -q "drained nodes.* on $host" status.txt
