#!/bin/bash
# The backup is paused for at most 3 s during a default fence, which then collects. Long after it has resumed, a second
# table fails the fence. That table exceeds a node's share of 32 MiB, but fits the machine's 2 GiB, and streams in the control.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program two_table_writer
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 2
echo $((3 << 30)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 ./two_table_writer 66000 500000 64 >out 2>err &
launcher_pid=$!
wait_until has_line_count started 64
backup_pid=$(find_backup_pid); [ -n "$backup_pid" ] || exit 2
[ "$CONTROL" = 1 ] || signal_processes STOP "$backup_pid"
touch start_first_fence
start_time_ms=$(date +%s%3N)
until has_line_count first_fence 64 || [ $(($(date +%s%3N) - start_time_ms)) -gt 2900 ]; do sleep 0.05; done
signal_processes CONT "$backup_pid"
echo "the first fence ended, or the pause, after $(($(date +%s%3N) - start_time_ms)) ms"
sleep 10
touch start_second_fence
wait $launcher_pid || { cat out err; exit 2; }
cat out
! grep -qi limit out
