#!/bin/bash
# A long job holds three of four nodes, and an ensemble runs on the fourth. After its member 0 has exited with 1, that node must
# not stay idle while an unrelated job of one rank waits. CONTROL=1 lets member 0 succeed.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
member_status=1; [ -n "$CONTROL" ] && member_status=0
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 && "$BANYAN" run --tree a.tree --detach -n 12 sleep 100 >/dev/null || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --members 3 -n 12 sh -c "sleep 0.2; [ {member} != 0 ] || exit $member_status" >/dev/null || exit 2
"$BANYAN" run --tree a.tree -n 1 --time-limit 5 true || exit 1
