#!/bin/bash
# A job of 4 + 2 ranks must start when one node has 4 free slots and another has 2.
# The running job is on node 0; CONTROL=1 places it on node 1.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 4 || exit 2
options=(); [ -n "$CONTROL" ] && options=(--exclude a)
"$BANYAN" run --tree a.tree --detach "${options[@]}" -n 2 sleep 20 >/dev/null || exit 2
"$BANYAN" run --tree a.tree -n 6 --time-limit 3 true; exit_status=$?
echo "6 ranks on 6 free slots: status $exit_status (expected 0)"
[ $exit_status = 0 ] || exit 1
