#!/bin/bash
# In the default mode a fence that is refused for the store limit first fills every store with copies
# that are never published or freed. Later fences whose table takes a fifth of the limit fail for ever.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_after_limit
mode=auto; [ "$CONTROL" = 1 ] && mode=collect
for policy in auto abort; do  # only the second streams
  timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --store-limit 10M --fence-data $mode --on-failure $policy \
    ./fence_after_limit >output 2>&1
  status=$?; cat output
  grep -q BUG output && exit 1
  [ $status = 0 ] || exit 2
done
