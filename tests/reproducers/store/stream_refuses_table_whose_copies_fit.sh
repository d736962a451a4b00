#!/bin/bash
# With --fence-data stream and a store of 10 MiB, two fences of 120 KiB per node need 3.8 MiB of copies
# per node, but the second returns BANYAN_ERR_LIMIT_EXCEEDED. Larger values (140 KiB) succeed.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_table_fits
value_kib=120; [ "$CONTROL" = 1 ] && value_kib=140
timeout 100 "$BANYAN" run --local-nodes 80 --ppn 1 --store-limit 10M --fence-data stream \
  ./fence_table_fits two_tables $value_kib >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
