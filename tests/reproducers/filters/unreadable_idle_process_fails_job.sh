#!/bin/bash
# Known issue: see docs/known-issues.md.
# A background process that is no filter is killed after 1 s, with status 0. Here the user is not root,
# and the process is execute-only, with all streams on /dev/null. Expected: status 0, as in release 0.2.0.
. "$(dirname "$0")/../support/users.sh"
. "$(dirname "$0")/../support/common.sh"
prepare_work_directory
cp "$(command -v sleep)" monitor || exit 2
[ "${CONTROL:-0}" = 1 ] || chmod 711 monitor
timeout 25 $AS_OWNER "$BANYAN" run -n 1 --filter-timeout 3 sh -c './monitor 60 </dev/null >/dev/null 2>&1 &' </dev/null
status=$?
echo "exit status $status, expected 0"
case $status in 0) exit 0 ;; 125) exit 1 ;; *) exit 2 ;; esac
