#!/bin/bash
# A table of 8.1 MiB, put once, is fenced by ranks 1-64 and then by all ranks. In the default mode
# both fences reserve it, so a later put of 6 MiB is refused by a store of 18 MiB.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_put_after_two_sets
mode=auto; [ "$CONTROL" = 1 ] && mode=collect
timeout 100 "$BANYAN" run --local-nodes 65 --ppn 1 --store-limit 18M --fence-data $mode --on-failure abort \
  ./fence_put_after_two_sets 6144 >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
