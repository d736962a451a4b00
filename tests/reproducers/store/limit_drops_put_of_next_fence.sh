#!/bin/bash
# A fence that exceeds the store limit also drops a put made after banyan_ifence had entered it.
# The following fence, to which that put belongs, succeeds, and all other ranks read the old value.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_limit
value_kib=3000; [ "$CONTROL" = 1 ] && value_kib=1000
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 2 --store-limit 4M ./fence_limit pipelined $value_kib >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
