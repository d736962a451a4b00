#!/bin/bash
# A thread waits in a streamed get, whose holders are paused for 1.5 s. The rank's 1,024th pending fence is refused meanwhile.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program fence_beside_get -pthread
timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --fence-data stream --on-failure abort ./fence_beside_get >out 2>err &
launcher_pid=$!
wait_until has_line_count ready 64
holder_pids=$(awk '$1 % 4 == 1 {print $2}' ready)
signal_processes STOP $holder_pids
touch start_get
sleep 1.5
signal_processes CONT $holder_pids
wait $launcher_pid || { cat out err; exit 2; }
cut -c1-40 out
grep -q 'fence 1,024' out || exit 2
! grep -qi limit out
