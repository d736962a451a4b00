#!/bin/bash
# A killed rank's death is reported only after the kernel has freed its memory. With 4 GiB, on a CPU that it
# shares with 30 computing ranks, that takes over 10 s. With CONTROL=1 the rank has 1 MiB.
. "$(dirname "$0")/../support/common.sh"
awk '/MemAvailable/ { exit $2 < 12 * 1024 * 1024 }' /proc/meminfo || exit 77  # leaves 8 GiB for concurrent tests
compile_program large_rank_death_is_late
cpu=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
timeout 100 "$BANYAN" run --time-limit 90 --local-nodes 1 --ppn 32 \
  taskset -c "$cpu" ./large_rank_death_is_late "$([ "$CONTROL" = 1 ] && echo 1 || echo 4096)" >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'the fence failed' output || exit 2
