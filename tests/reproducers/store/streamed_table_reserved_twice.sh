#!/bin/bash
# A table of 8.1 MiB, put once, is fenced by ranks 1-64 and then by all ranks. In the default mode the
# second fence reserves the same blocks again, exceeds a store limit of 12 MiB and drops the puts.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_table_fits
mode=auto; [ "$CONTROL" = 1 ] && mode=collect
timeout 100 "$BANYAN" run --local-nodes 65 --ppn 1 --store-limit 12M --fence-data $mode --on-failure abort \
  ./fence_table_fits subset_then_all 128 >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
