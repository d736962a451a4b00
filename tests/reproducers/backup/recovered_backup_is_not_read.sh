#!/bin/bash
# The backup is paused for 10 s while a second default fence waits for a late rank. It then runs again, with all
# values of the first fence. A later loss of every fourth node ends the job, because no node asks the backup.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program two_fence_reader
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure tolerate ./two_fence_reader >out 2>err &
launcher_pid=$!
wait_until has_line_count first_fence 64
backup_pid=$(find_backup_pid); [ -n "$backup_pid" ] || exit 2
[ "$CONTROL" = 1 ] || signal_processes STOP "$backup_pid"
touch start_second_fence
sleep 10
signal_processes CONT "$backup_pid"
touch start_late_rank
wait_until has_line_count second_fence 64
sleep "${RECOVERY_TIME_S:-10}"
echo "backup: $(grep State "/proc/$backup_pid/status")"
signal_processes KILL $(awk '$1 % 4 == 1 {print $2}' first_fence)
sleep 2
touch start_gets
wait $launcher_pid
echo "status $?: $(cat out err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of 48 survivors read every value"
[ "$complete_count" = 48 ]
