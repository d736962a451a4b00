#!/bin/bash
# stdout is a FIFO whose reader does not read, and the ranks end before --time-limit with their
# output queued in the launcher. Expected: the launcher returns about 1 s after the limit, with 124.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
mkfifo output.fifo && exec 3<>output.fifo || exit 2
[ "${CONTROL:-0}" = 1 ] && sleep_time=60 || sleep_time=0  # the control's rank still runs at the limit
SECONDS=0
timeout -s KILL 20 "$BANYAN" run -n 1 --time-limit 2 sh -c "seq 40000; sleep $sleep_time" >output.fifo 3>&-; exit_status=$?
echo "--time-limit 2: status $exit_status after $SECONDS s (137: killed by this script's timeout of 20 s)"
[ "$exit_status" != 137 ] || exit 1
