#!/bin/bash
# A rank's crash is reported only when its core dump is complete, so a fence fails after more than 10 s. A large sparse
# mapping makes the dump slow without using memory or disk space. CONTROL=1 disables core dumps.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_core_dump
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
core_limit_kib=65536; [ "$CONTROL" = 1 ] && core_limit_kib=0
ulimit -c $core_limit_kib || exit 77
timeout 100 "$BANYAN" run --local-nodes 2 --ppn 1 "$@" ./fence_core_dump 8192 >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'fence status 1' output || exit 2
