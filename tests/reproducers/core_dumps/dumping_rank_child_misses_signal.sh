#!/bin/bash
# A crash ends the job. The crashed rank's background process must get SIGTERM or SIGKILL within the grace period, also during the core
# dump. A sparse mapping makes the dump slow. CONTROL=1 disables core files.
. "$(dirname "$0")/../support/common.sh"
compile_program survivor_abort_truncates_core
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
core_limit=65536; [ "$CONTROL" = 1 ] && core_limit=0
ulimit -c $core_limit || exit 77
"$BANYAN" run --local-nodes 2 --ppn 1 --time-limit 17s sh -c '
  sleep 60 </dev/null & echo $! >child.$BANYAN_RANK; exec ./survivor_abort_truncates_core 8000 abort' </dev/null &
wait_until test -s child.0 -a -s child.1
wait_until test ! -e "/proc/$(cat child.0)"
sleep 7
# A dumping parent cannot reap, and a zombie has no exe.
is_running=0; [ -e "/proc/$(cat child.1)/exe" ] && is_running=1
wait
echo "children of rank 1 that run 7 s after rank 0's child has ended: $is_running; expected 0"
exit $is_running
