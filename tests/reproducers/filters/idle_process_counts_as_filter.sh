#!/bin/bash
# Known issue: see docs/known-issues.md.
# The rank succeeds, and leaves an idle process with a closed stdin. Expected: status 0.
# CONTROL=1: its stdin is /dev/null.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && redirection='</dev/null' || redirection='<&-'
"$BANYAN" run -n 1 --filter-timeout 2 sh -c "sleep 30 $redirection >log 2>&1 &"; exit_status=$?
echo "status $exit_status"
[ "$exit_status" = 0 ] || exit 1
