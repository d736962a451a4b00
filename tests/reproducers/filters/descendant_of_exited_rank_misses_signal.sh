#!/bin/bash
# The job waits for a background process whose rank has exited. At the time limit it must get SIGTERM, and write its checkpoint.
# CONTROL=1: the rank waits for it.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && last_command=wait || last_command=true
echo 'trap "touch checkpoint; exit" TERM; sleep 30 & wait' >model.sh
"$BANYAN" run -n 1 --time-limit 1 --kill-timeout 2 sh -c "sh model.sh & $last_command" </dev/null
[ $? = 124 ] || exit 2
[ -e checkpoint ]
