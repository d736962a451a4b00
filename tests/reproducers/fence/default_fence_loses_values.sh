#!/bin/bash
# After a successful default fence over 64 nodes, every fourth daemon crashes. No survivor can read all keys.
source "$(dirname "$0")/../support/common.sh"
compile_program value_reader
timeout 60 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue ./value_reader >out 2>err &
for attempt in $(seq 2000); do [ "$(cat pid.* 2>/dev/null | wc -l)" = 64 ] && break; sleep 0.01; done
[ "$attempt" = 2000 ] && exit 2
# The control crashes as many daemons, but contiguous ones.
[ "$CONTROL" = 1 ] && ranks=$(seq 1 16) || ranks=$(seq 1 4 63)
kill -KILL $(cat $(printf 'pid.%s ' $ranks))
wait $!
echo "status $?: $(cat err)"
complete_count=$(grep -c complete out)
echo "$complete_count of 48 survivors read every key"
[ "$complete_count" = 48 ]
