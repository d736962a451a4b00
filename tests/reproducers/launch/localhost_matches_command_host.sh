#!/bin/bash
# A tree's `localhost` is its launch host, wherever `nodes drain` and `run --exclude` run. CONTROL=1 starts the tree with the
# launch host's name.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_on_host() { unshare --uts sh -c 'hostname "$0" && exec "$@"' "$1" "$BANYAN" "${@:2}"; }
first_host=localhost; [ -n "$CONTROL" ] && first_host=head
run_on_host head start --tree a.tree --spawn local --hosts $first_host,node1,node2 --ppn 1 || exit 2
rank_count=$(run_on_host node1 run --tree a.tree --exclude head echo started | wc -l)
echo "--exclude head on node1: $rank_count ranks, expected 2"
run_on_host node1 nodes drain --tree a.tree node1 || exit 2
drained_nodes=$("$BANYAN" status --tree a.tree --json | grep -o '"drained_nodes":[^]]*]')
echo "drain node1 on node1: $drained_nodes, expected [1]"
[ "$rank_count" -eq 2 ] && [ "$drained_nodes" = '"drained_nodes":[1]' ] || exit 1
