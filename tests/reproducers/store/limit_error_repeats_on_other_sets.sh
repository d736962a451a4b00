#!/bin/bash
# After a subset fence has returned BANYAN_ERR_LIMIT_EXCEEDED, its abandoned puts are sent again
# with the next collective over other nodes, which fails too although nobody has put anything.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_limit
value_kib=3000; [ "$CONTROL" = 1 ] && value_kib=1000
timeout 60 "$BANYAN" run --local-nodes 3 --ppn 1 --store-limit 4M ./fence_limit subset $value_kib >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
