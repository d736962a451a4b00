#!/bin/bash
# 64 nodes share a machine. Gets of a streamed table fill the other nodes' shares, up to two thirds of the machine's memory.
# Each node still accepts puts up to its own share, so the stores together exceed the two thirds.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program gets_then_puts
# The daemons count the machine's other shared memory too, so the limit must be large beside it.
other_bytes=$(awk '/^Shmem:/ {printf "%.0f", $2 * 1024}' /proc/meminfo)
memory_bytes=$(((3 << 30) + 4 * other_bytes))
[ $memory_bytes -le $((12 << 30)) ] || memory_bytes=$((12 << 30))
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 2
echo $memory_bytes | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
limit_bytes=$((memory_bytes / 3 * 2)); node_limit_bytes=$((limit_bytes / 64))

count_store_bytes() {
  for pid in $(cut -d' ' -f2 gets_complete); do find "/proc/$pid/fd" -lname '*banyan-store*' -print -quit; done |
    xargs stat -L -c '%b %B' | awk '{total += $1 * $2} END {printf "%.0f", total}'
}
timeout 170 "$BANYAN" run --local-nodes 64 --ppn 1 ./gets_then_puts $((node_limit_bytes * 9 / 8 / 64)) $((node_limit_bytes * 48 / 100)) >out 2>err &
launcher_pid=$!
wait_until has_line_count gets_complete 64
echo "after the gets the stores have $(($(count_store_bytes) >> 20)) MiB"
touch start_puts
wait_until has_line_count puts_complete 64
store_bytes=$(count_store_bytes)
touch finish
wait $launcher_pid || { cat out err; exit 2; }
echo "after the puts they have $((store_bytes >> 20)) MiB; the limit is $((limit_bytes >> 20)) of the cgroup's $((memory_bytes >> 20)) MiB"
# A tenth is the documented headroom.
[ "$store_bytes" -le $((limit_bytes * 11 / 10)) ]
