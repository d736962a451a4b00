#!/bin/bash
# A member of 4 ranks is rerun without -n, with another argument, after a node's loss. It must have 4 ranks, or ask for -n.
# CONTROL=1 keeps the argument.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
argument=second; [ "$CONTROL" = 1 ] && argument=first
script='if [ {member} = 3 ] && [ ! -e repaired ]; then kill -KILL $BANYAN_DAEMON_PID; fi; echo $BANYAN_SIZE'
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 || exit 2
"$BANYAN" run --tree a.tree --members 4 sh -c "$script" first >/dev/null && exit 2
touch repaired
rerun() { "$BANYAN" run --tree a.tree --members 4 --member-indexes 3 "$@" sh -c "$script" $argument; }
rerun >sizes 2>errors; status=$?; cat errors
if [ $status = 2 ] && grep -q 'needs -n' errors; then rerun -n 16 >sizes; fi
rank_count=$(sort -u sizes)
echo "the members had 4 ranks, and the rerun has $rank_count"
[ "$rank_count" = 4 ] || exit 1
