#!/bin/bash
# A failed job waits for a rank's core dump, but the time limit must still end it. This dump takes minutes.
source "$(dirname "$0")/../support/common.sh"; compile_program survivor_abort_truncates_core
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c 65536 || exit 77
timeout -s KILL 40 "$BANYAN" run --local-nodes 2 --ppn 1 --time-limit 8s ./survivor_abort_truncates_core 32768 abort </dev/null
status=$?
echo "status $status after $SECONDS s; expected 139"
[ $status = 139 ] || exit 1
