#!/bin/bash
# Behind `model || exit`, a program that gets SIGKILL must give the job status 137, also if the kernel takes seconds to free its
# memory, on a CPU that it shares with computing ranks. With CONTROL=1 the wrapper uses exec.
. "$(dirname "$0")/../support/common.sh"
awk '/MemAvailable/ { exit $2 < 12 * 1024 * 1024 }' /proc/meminfo || exit 77
compile_program wrapped_large_rank
cpu=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
timeout 60 "$BANYAN" run --time-limit 50 --local-nodes 1 --ppn "${RANK_COUNT:-16}" \
  taskset -c "$cpu" sh -c "$([ "$CONTROL" = 1 ] && echo exec) ./wrapped_large_rank || exit" </dev/null
status=$?
echo "status $status; expected 137"
case $status in 137) exit 0 ;; 1 | 9) exit 1 ;; *) exit 2 ;; esac
