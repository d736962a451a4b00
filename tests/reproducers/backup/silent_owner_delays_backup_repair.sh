#!/bin/bash
# Node 1 freezes, and the backup is killed. 2.5 s later the 15 other holders of node 1's value are killed.
# The survivors must read every fenced value. With CONTROL=1 node 1 does not freeze, and is killed with the others.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program fenced_table_reader
timeout 60 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue ./fenced_table_reader >output 2>&1 &
launcher_pid=$!
wait_until has_line_count fenced 64
is_control || signal_processes STOP $(awk '$1 == 1 { print $2 }' fenced)
signal_processes KILL $(find_backup_pid)
sleep 2.5
signal_processes KILL $(awk '$1 % 4 == 1 { print $2 }' fenced)
sleep 1; touch start_gets
wait $launcher_pid
echo "status $?: $(tail -n 1 output)"
has_line_count complete 48 || exit 1
