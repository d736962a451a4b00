#!/bin/bash
# The runbook reruns a member by repeating the command with --member-indexes, and it must keep its size of 4 ranks.
# The command has no -n, and the member has lost its node. CONTROL=1 lets it exit with 1 instead.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
failure='kill -KILL $BANYAN_DAEMON_PID'; [ -n "$CONTROL" ] && failure='exit 1'
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 || exit 2
run_ensemble() {
  "$BANYAN" run --tree a.tree --members 4 "$@" sh -c "if [ {member} = 3 ] && [ ! -e repaired ]; then $failure; fi; echo \$BANYAN_SIZE" | sort -u
}
[ "$(run_ensemble)" = 4 ] && touch repaired || exit 2
rank_count=$(run_ensemble --member-indexes 3)
echo "the members had 4 ranks, and the rerun has $rank_count"
[ "$rank_count" = 4 ] || exit 1
