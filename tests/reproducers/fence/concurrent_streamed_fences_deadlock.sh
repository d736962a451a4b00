#!/bin/bash
# A table of 8.6 MiB fits a store of 14 MiB once. After it was streamed, two concurrent fences over
# other sets each wait for the other's table, on different nodes, and never complete.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_concurrent_sets
store_limit=14M; [ "$CONTROL" = 1 ] && store_limit=64M
for _ in {1..10}; do
  timeout 100 "$BANYAN" run --local-nodes 68 --ppn 1 --store-limit $store_limit --on-failure abort \
    ./fence_concurrent_sets >output 2>&1
  status=$?; cat output
  grep -q BUG output && exit 1
  [ $status = 0 ] || exit 2
done
