#!/bin/bash
# Each launcher allows its backup a third of the host's memory, here of a cgroup of 192 MiB. The backups of five launches
# together exceed that third. CONTROL=1 runs the five jobs as members of one launch.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program table_writer
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 2
echo $((192 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
launch_count=5; is_control && launch_count=1
member_count=$((5 / launch_count))
# Each table has 34 MB. --store-limit keeps the local nodes' stores independent of the cgroup's limit.
for _ in $(seq $launch_count); do
  timeout 120 "$BANYAN" run --local-nodes $((member_count * 17)) --ppn 1 --members $member_count --fence-data stream \
    --store-limit 128M ./table_writer 2000000 >>output 2>&1 & launcher_pids+=($!)
done
wait_until has_line_count started 85
touch start_fence
wait_until has_line_count fence 85
backup_pids=$(find_backup_pid); [ -n "$backup_pids" ] || exit 2
total_mib=$(for pid in $backup_pids; do cat "/proc/$pid/smaps_rollup"; done | awk '/^Pss:/ {total += $2} END {print int(total / 1024)}')
touch finish
for pid in "${launcher_pids[@]}"; do wait "$pid" || fail_setup "$(cat output)"; done
echo "the backups of $launch_count launch(es) have $total_mib MiB; a third of the memory is 64 MiB"
# 48 MiB allow for the program, its connections and the rounding to huge pages.
[ "$total_mib" -le 112 ]
