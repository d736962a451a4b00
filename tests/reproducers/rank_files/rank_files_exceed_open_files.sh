#!/bin/bash
# docs/operations.md: a node needs 8 open files per rank plus up to 1,024, so 8,192 for 896 ranks.
# With a file per rank and stream, the daemon holds two pipes and two files for each rank.
. "$(dirname "$0")/../support/common.sh"
OPTIONS=(--output 'out.%t' --error 'err.%t')
[ "${CONTROL:-0}" = 1 ] && OPTIONS=()
prlimit --nofile=8192 true || exit 2
timeout 60 prlimit --nofile=8192 "$BANYAN" run -n 896 "${OPTIONS[@]}" sleep 5 </dev/null 2>messages
exit_status=$?
cat messages
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ] && exit 0
grep -q "Too many open files" messages && exit 1
exit 2
