#!/bin/bash
# A value that a get fetches after a streamed fence takes store space again when its block arrives. Two tables of 11 MiB
# in all then exceed a limit of 12 MiB. CONTROL=1 collects.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_after_gets
mode=auto; [ "$CONTROL" = 1 ] && mode=collect
timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --store-limit 12M --on-failure abort --fence-data $mode \
  ./fence_after_gets 20 >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
