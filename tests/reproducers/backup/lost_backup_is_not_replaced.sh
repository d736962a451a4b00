#!/bin/bash
# After a default fence the backup process is killed. 30 s later every fourth of 64 nodes is killed.
# The survivors must read every fenced value. CONTROL=1 leaves the backup running.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program fenced_table_reader
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue ./fenced_table_reader >output 2>&1 &
launcher_pid=$!
wait_until has_line_count fenced 64
backup_pid=$(grep -lx banyan-backup /proc/[0-9]*/comm 2>/dev/null | cut -d/ -f3)
is_control || [ -z "$backup_pid" ] || signal_processes KILL "$backup_pid"
sleep 30
echo "backup process: ${backup_pid:-none}; messages before the loss of the nodes: '$(cat output)'"
signal_processes KILL $(awk '$1 % 4 == 1 { print $2 }' fenced)
sleep 2; touch start_gets
wait $launcher_pid
echo "status $?: $(tail -n 2 output)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of 48 survivors have read every value"
[ "$complete_count" = 48 ] || exit 1
