#!/bin/bash
# Member 0 fails with 3 after 0.5 s, and its other rank handles SIGTERM for 4 s.
# Member 1 fails with 7 after 3 s. Expected: status 3, that of the first member to fail.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && export HANDLER_TIME=0 || export HANDLER_TIME=4
"$BANYAN" run --members 2 -n 4 --local-nodes 2 sh -c '
  case $BANYAN_MEMBER_INDEX.$BANYAN_RANK in
    0.0) sleep 0.5; exit 3;;
    0.1) trap "sleep $HANDLER_TIME; exit" TERM; sleep 20 & wait;;
    1.*) sleep 3; exit 7;;
  esac'; exit_status=$?
echo "status $exit_status, expected 3"
[ "$exit_status" = 3 ] || exit 1
