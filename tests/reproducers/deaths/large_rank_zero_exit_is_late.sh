#!/bin/bash
# An exit with 0 before banyan_finalize is reported as a death only after the kernel has freed the rank's
# memory. With 6 GiB, on a CPU that it shares with 62 computing ranks, that takes over 10 s. With CONTROL=1 it exits with 1.
. "$(dirname "$0")/../support/common.sh"
awk '/MemAvailable/ { exit $2 < 14 * 1024 * 1024 }' /proc/meminfo || exit 77  # leaves 8 GiB for concurrent tests
compile_program large_rank_death_is_late
cpu=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
timeout 100 "$BANYAN" run --time-limit 90 --local-nodes 1 --ppn 64 \
  taskset -c "$cpu" ./large_rank_death_is_late 6144 "$([ "$CONTROL" = 1 ] && echo 1 || echo 0)" >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'the fence failed' output || exit 2
