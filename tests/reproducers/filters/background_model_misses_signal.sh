#!/bin/bash
# Known issue: see docs/known-issues.md.
# A script runs two models as `cat input | model &`. Expected: SIGTERM ends both at once, and no
# warning names a filter. CONTROL=1 uses `model <input &`.
. "$(dirname "$0")/../support/common.sh"
echo parameters >input
command='cat input | sleep 60'
[ "${CONTROL:-0}" = 1 ] && command='sleep 60 <input'
"$BANYAN" run -n 1 --time-limit 20 bash -c "$command & $command & sleep 1; : >started; wait" </dev/null 2>log &
launcher_pid=$!
timeout 15 sh -c 'until [ -e started ]; do sleep 0.1; done' || exit 2
SECONDS=0
kill -TERM "$launcher_pid"
wait "$launcher_pid"
echo "status $?, $SECONDS s after SIGTERM"
cat log
! grep -q "killed the output filter 'sleep'" log
