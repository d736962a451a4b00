#!/bin/bash
# F9: a pending fence fails for a dropped put that an earlier fence has delivered to all of its nodes. It must still fail
# if one of its nodes lacks the put. With CONTROL=1 no put is dropped.
. "$(dirname "$0")/../common.sh"
build delivered_put_fails_other_fence
for second_set in subset same superset; do
  timeout 25 "$B" run --time-limit 20 --local-nodes 4 --ppn 1 --store-limit 4M \
    ./delivered_put_fails_other_fence $second_set >>output || { cat output; exit 2; }
done
! grep BUG output
