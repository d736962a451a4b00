#!/bin/bash
# The --output file that the launcher writes reaches RLIMIT_FSIZE.
# Expected: status 125, one line on stderr, and a filled report.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
ulimit -c 0
[ "${CONTROL:-0}" = 1 ] || ulimit -S -f 16384 || exit 2  # 16 MiB
"$BANYAN" run -n 2 --output model.log --report report.json seq 2000000 2>stderr.txt; exit_status=$?
echo "status $exit_status; stderr: '$(cat stderr.txt)'; report.json has $(stat -c %s report.json) bytes"
[ "${CONTROL:-0}" = 1 ] && [ "$exit_status" = 0 ] && [ -s report.json ] && exit 0
[ "$exit_status" = 125 ] && [ -s stderr.txt ] && [ -s report.json ] || exit 1
