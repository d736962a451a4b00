#!/bin/bash
# An ensemble without -n has run while one of four nodes was drained. After `nodes resume`, another ensemble and a new root,
# a member that --member-indexes reruns must still have 3 ranks. CONTROL=1 leaves the node drained.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 && "$BANYAN" nodes drain --tree a.tree --node-indexes 3 || exit 2
run_ensemble() { "$BANYAN" run --tree a.tree --members 4 "${@:2}" sh -c 'echo $BANYAN_SIZE' "$1" | sort -u; }
[ "$(run_ensemble first)" = 3 ] || exit 2
current_size=3; [ -n "$CONTROL" ] || { "$BANYAN" nodes resume --tree a.tree --node-indexes 3 && current_size=4; } || exit 2
[ "$(run_ensemble second)" = $current_size ] || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] && kill -KILL "$root_pid" || exit 2
rank_count=$(run_ensemble first --member-indexes 3)
echo "the members had 3 ranks, and the rerun has $rank_count"
[ "$rank_count" = 3 ] || exit 1
# A repetition of the whole ensemble takes the current slots, and so does its rerun.
[ "$(run_ensemble first)" = $current_size ] && [ "$(run_ensemble first --member-indexes 3)" = $current_size ] || exit 1
