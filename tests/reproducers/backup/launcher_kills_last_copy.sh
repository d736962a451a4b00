#!/bin/bash
# The table fits no store. The backup is stopped for 13 s, and 5.5 s into that time all 16 holders of a value freeze.
# No rank reads before the backup has resumed, so the survivors must read every fenced value.
# With CONTROL=1 the holders freeze 1 s into that time, so that their deaths are declared before the launcher kills the backup.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program fenced_table_reader
timeout 60 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue --fence-data stream --store-limit 2M ./fenced_table_reader >output 2>&1 &
launcher_pid=$!
wait_until has_line_count fenced 64
backup_pid=$(find_backup_pid)
signal_processes STOP $backup_pid
sleep 13 & timer_pid=$!
is_control && sleep 1 || sleep 5.5
signal_processes STOP $(awk '$1 % 4 == 1 { print $2 }' fenced)
wait $timer_pid
kill -CONT $backup_pid 2>/dev/null || echo "the launcher has killed the backup"
sleep 1; touch start_gets
wait $launcher_pid
echo "status $?, $(cat complete 2>/dev/null | wc -l) of 48 readers complete: $(tail -n 1 output)"
has_line_count complete 48 || exit 1
