#!/bin/bash
# An ensemble is submitted in two parts with --member-indexes, on a healthy tree. Between them, an unrelated ensemble with the same --members
# runs while two nodes are drained. The second part must have the size of the first, as the last submission of the same command.
# CONTROL=1 gives the unrelated ensemble another member count.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
timeout 60 "$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 || exit 2
run_members() { timeout 60 "$BANYAN" run --tree a.tree --members 4 --member-indexes "$1" sh -c 'echo $BANYAN_SIZE' | sort -u; }
run_other_ensemble() { timeout 60 "$BANYAN" run --tree a.tree --members "$([ "$CONTROL" = 1 ] && echo 2 || echo 4)" true; }
change_nodes() { timeout 60 "$BANYAN" nodes "$1" --tree a.tree --node-indexes 2,3; }
run_other_ensemble && [ "$(run_members 0-1)" = 4 ] || exit 2
change_nodes drain && run_other_ensemble && change_nodes resume || exit 2
sizes="$(run_members 2-3) $(run_members 0)"
echo "members 0-1 had 4 ranks; members 2-3 and a rerun of member 0 have $sizes"
[ "$sizes" = "4 4" ]
