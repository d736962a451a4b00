#!/bin/bash
# The members of a cold launch wait for open files for longer than --launch-timeout.
# Expected: all succeed, because the launch timeout does not include that wait.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
ulimit -n 1024 || exit 2  # 60 members run at a time
export MODULE_VARIABLES=$(head -c 30000 /dev/zero | tr '\0' x)  # an environment of 30 KB
[ "${CONTROL:-0}" = 1 ] && launch_timeout=100 || launch_timeout=3
"$BANYAN" run --members 1000 -n 1000 --launch-timeout $launch_timeout sleep 0.5 2>stderr.txt; exit_status=$?
grep -m 2 '^banyan' stderr.txt
echo "status $exit_status; $(grep -c succeeded stderr.txt) of 1000 members succeeded"
[ "$exit_status" = 0 ] || exit 1
