#!/bin/bash
# Members need not all fit at once, also on a tree whose nodes have the default of 1,024 slots. CONTROL=1 gives --ppn 1024.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 1 ${CONTROL:+--ppn 1024} || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --output none --members 1025 -n 1025 true >/dev/null || exit 1
