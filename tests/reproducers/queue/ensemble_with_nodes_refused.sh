#!/bin/bash
# "Members need not all fit at once. So after a node's death the same ensemble still runs."
# The ensemble's size is given as --nodes 4 --ppn 2. CONTROL=1 gives the same size as -n 8 --ppn 2.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 2 || exit 2
size='--nodes 4'; [ -n "$CONTROL" ] && size='-n 8'
"$BANYAN" run --tree a.tree --members 4 $size --ppn 2 printenv BANYAN_DAEMON_PID >pids.txt 2>/dev/null || exit 2
kill -KILL "$(head -1 pids.txt)"; sleep 2
"$BANYAN" run --tree a.tree --members 4 $size --ppn 2 true; exit_status=$?
echo "after one node's death, the same ensemble of four one-node members has status $exit_status"
[ $exit_status = 0 ] || exit 1
