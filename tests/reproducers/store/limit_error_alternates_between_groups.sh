#!/bin/bash
# After one refused put, every later fence of two groups that share nodes returns BANYAN_ERR_LIMIT_EXCEEDED,
# although the stores are almost empty: each failure drops the other group's pending put.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_two_groups
first_put_kib=16000; [ "$CONTROL" = 1 ] && first_put_kib=1000
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 2 --store-limit 8M ./fence_two_groups $first_put_kib >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
