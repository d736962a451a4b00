#!/bin/bash
# 192 nodes share a machine. The gets of a job on 56 of them borrow the other nodes' shares. A second job then fills those
# shares with puts, so the stores together exceed two thirds of the memory. CONTROL=1 omits the gets.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program gets_then_puts
# The daemons count the machine's other shared memory too, so the limit must be large beside it.
other_bytes=$(awk '/^Shmem:/ {printf "%.0f", $2 * 1024}' /proc/meminfo)
memory_bytes=$(((3 << 30) + 12 * other_bytes))
[ $memory_bytes -le $((12 << 30)) ] || memory_bytes=$((12 << 30))
mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory reader writer || exit 2
echo $memory_bytes | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
limit_bytes=$((memory_bytes / 3 * 2)); node_limit_bytes=$((limit_bytes / 192))

start_job() { (cd "$1" && exec timeout 170 "$BANYAN" run --tree ../a.tree --fence-data "$2" -n "$3" ../gets_then_puts "${@:4}") & }
count_store_bytes() {
  for pid in $(cut -d' ' -f2 ./*/gets_complete); do find "/proc/$pid/fd" -lname '*banyan-store*' -print -quit; done |
    xargs stat -L -c '%b %B' | awk '{total += $1 * $2} END {printf "%.0f", total}'
}
"$BANYAN" start --tree a.tree --local-nodes 192 --ppn 1 || exit 2
start_job reader stream 56 $((node_limit_bytes * 13 / 8 / 56)) 0
wait_until has_line_count reader/gets_complete 56
echo "after the gets the stores have $(($(count_store_bytes) >> 20)) MiB"
touch writer/start_puts
start_job writer collect 136 1 $((node_limit_bytes * 99 / 100))
wait_until has_line_count writer/puts_complete 136
store_bytes=$(count_store_bytes)
echo "after the puts they have $((store_bytes >> 20)) MiB; the limit is $((limit_bytes >> 20)) of the cgroup's $((memory_bytes >> 20)) MiB"
# A tenth is the documented headroom.
[ "$store_bytes" -le $((limit_bytes * 11 / 10)) ]
