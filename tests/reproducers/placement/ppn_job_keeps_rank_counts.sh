#!/bin/bash
# Known issue: see docs/known-issues.md.
# A job with --ppn 4 -n 6 has 4 + 2 ranks, and must run on nodes with 2 and 4 slots. CONTROL=1 reverses the hosts.
source "$(dirname "$0")/../support/common.sh"
hosts=a:2,b:4; [ -n "$CONTROL" ] && hosts=b:4,a:2
"$BANYAN" start --tree a.tree --spawn local --hosts $hosts || exit 2
"$BANYAN" run --tree a.tree --ppn 4 -n 6 true; exit_status=$?
echo "6 ranks on 6 free slots: status $exit_status (expected 0)"
[ $exit_status = 0 ] || exit 1
