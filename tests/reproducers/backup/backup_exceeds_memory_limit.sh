#!/bin/bash
# The members of an ensemble enter their fences together. The backup allocates each member's table ahead of its
# arrival, and charges none of that to its limit, which is a third of the 192 MiB that the launcher's cgroup shows.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program table_writer
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 2
echo $((192 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
[ "$CONTROL" = 1 ] && member_count=1 || member_count=${MEMBER_COUNT:-8}
rank_count=$((member_count * 17))
# Each table has 34 MB. --store-limit keeps the local nodes' stores independent of the cgroup's limit.
timeout 120 "$BANYAN" run --local-nodes $rank_count --ppn 1 --members $member_count --fence-data stream --store-limit 128M \
  ./table_writer 2000000 >out 2>err &
launcher_pid=$!
wait_until has_line_count started $rank_count
backup_pid=$(find_backup_pid); [ -n "$backup_pid" ] || exit 2
touch start_fence
wait_until has_line_count fence $rank_count
peak_mib=$(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$backup_pid/status")
touch finish
wait $launcher_pid || { cat out err; exit 2; }
echo "$member_count members: the backup's peak resident size is $peak_mib MiB; its limit is 64 MiB"
# 48 MiB allow for the program, its connections and the rounding to huge pages.
[ "$peak_mib" -le 112 ]
