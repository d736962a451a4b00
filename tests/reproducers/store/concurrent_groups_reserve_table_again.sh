#!/bin/bash
# 32 disjoint groups that span the same 16 nodes fence at once. Each fence reserves the nodes' whole table of 1 MiB again,
# so some exceed a store limit of 4 MiB and their puts are dropped. CONTROL=1 runs the fences one after the other.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_overlapping_groups
for _ in {1..3}; do
  timeout 100 "$BANYAN" run --local-nodes 16 --ppn 32 --store-limit 4M ./fence_overlapping_groups 2 >output 2>&1
  status=$?; cat output
  grep -q BUG output && exit 1
  [ $status = 0 ] || exit 2
done
