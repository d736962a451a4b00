#!/bin/bash
# With --fence-data stream a value has 16 copies. Every fourth of 64 daemons crashes just after the fence, which includes
# all holders of some values, and the job is ended. CONTROL=1 crashes as many daemons, but contiguous ones.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program value_reader
timeout 60 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue --fence-data stream ./value_reader >output 2>errors &
timeout 30 sh -c 'until [ "$(cat pid.* 2>/dev/null | wc -l)" = 64 ]; do sleep 0.01; done' || { wait; exit 2; }
ranks=$(seq 1 4 63); [ "$CONTROL" = 1 ] && ranks=$(seq 1 16)
daemon_pids=$(cat $(printf 'pid.%s ' $ranks))
kill -STOP $daemon_pids; kill -KILL $daemon_pids
wait $!
echo "status $?: $(cat errors)"
[ "$(grep -c complete output)" = 48 ] && exit 0
grep -q 'every copy of the values' errors && exit 1
exit 2
