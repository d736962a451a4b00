#!/bin/bash
# script(1) waits for its child only after a SIGCHLD with an exit's code. The kernel discards that signal while the one
# of a suspension is pending, so the job hangs if the child exits first. CONTROL=1 sends no signal.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/common.sh"
command -v script >/dev/null || exit 2
echo 'touch ready; until [ -e gate ]; do sleep 0.05; done' >rank.sh
"$BANYAN" run -n 1 --time-limit 6 --kill-timeout 1 script -qec "exec sh rank.sh" /dev/null </dev/null & launcher_pid=$!
wait_until test -e ready
if [ "$CONTROL" != 1 ]; then kill -TSTP $launcher_pid; sleep 1; kill -CONT $launcher_pid; fi
touch gate; wait $launcher_pid; status=$?
echo "status $status, expected 0"
[ $status = 0 ] || { [ $status = 124 ] && exit 1; exit 2; }
