#!/bin/bash
# The backup and every fourth node are lost. The survivors get only each other's values, and every get succeeds.
# 8 s later the job is ended for the dead ranks' values, which only the daemons' read-ahead has requested.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program survivor_reader
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure tolerate ./survivor_reader >out 2>err &
launcher_pid=$!
wait_until has_line_count fence 64
backup_pid=$(find_backup_pid); [ -n "$backup_pid" ] || exit 2
[ "$CONTROL" = 1 ] || signal_processes KILL "$backup_pid"
signal_processes KILL $(awk '$1 % 4 == 1 {print $2}' fence)
sleep 5
touch start_gets
wait $launcher_pid
echo "status $?: $(cat out err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "of 48 survivors, $(cat gets_complete 2>/dev/null | wc -l) completed their gets, and $complete_count their computation"
[ "$complete_count" = 48 ]
