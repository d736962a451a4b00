#!/bin/bash
# Known issue: see docs/known-issues.md.
# L8: a background process writes its result 2 s after the rank's exit. Expected: the result, or a
# status other than 0. CONTROL=1: the rank waits for it.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && last_command=wait || last_command=true
"$BANYAN" run -n 1 sh -c "(sleep 2; echo done) >result & $last_command"; exit_status=$?
echo "status $exit_status; the result is '$(cat result)'"
[ "$exit_status" != 0 ] || [ "$(cat result)" = done ] || exit 1
