#!/bin/bash
# `run --tree --log FILE` must end at its time limit or on SIGTERM although the root cannot write the tree's event log. FILE is on
# another file system, and the event log stays readable. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree disk/a.tree --local-nodes 2 --ppn 1 || exit 2
wait_until grep -qs tree_started disk/a.tree.log
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
timeout 10 "$BANYAN" run --tree disk/a.tree true </dev/null || exit 2
"$BANYAN" run --tree disk/a.tree --time-limit 2s --log run.log --report report.json true </dev/null & launcher_pid=$!
"$BANYAN" log --tree disk/a.tree >events & log_pid=$!
wait_until test -s report.json
if wait_for_exit 10 $launcher_pid && wait_for_exit 10 $log_pid; then
  [ -n "$CONTROL" ] && expected_status=0 || expected_status=125
  wait $launcher_pid; [ $? = $expected_status ] && wait $log_pid && grep -q tree_started events || exit 1
  exit 0
fi
has_exited $log_pid || echo "banyan log has printed $(wc -l <events) lines after 10 s, and still runs"
for signal_name in TERM HUP; do
  has_exited $launcher_pid && break
  kill -$signal_name $launcher_pid
  wait_for_exit 2 $launcher_pid || echo "banyan run --time-limit 2s still runs after $SECONDS s and SIG$signal_name"
done
fsfreeze --unfreeze disk; wait
exit 1
