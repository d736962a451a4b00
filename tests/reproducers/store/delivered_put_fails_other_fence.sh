#!/bin/bash
# A pending fence fails for a dropped put that an earlier fence has delivered to all of its nodes.
# With CONTROL=1 no put is dropped.
. "$(dirname "$0")/../support/common.sh"
compile_program delivered_put_fails_other_fence
timeout 25 "$BANYAN" run --time-limit 20 --local-nodes 3 --ppn 1 --store-limit 4M \
  ./delivered_put_fails_other_fence >output || { cat output; exit 2; }
! grep BUG output
