#!/bin/bash
# The tree is suspended for 9 s, so the watchdog stops the ranks until the lease is renewed. A wrapper sg that has seen its
# child stop then stops itself, and the job never ends. CONTROL=1 omits the wrapper.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/namespaces.sh"
wrapper=(sg "$(id -gn)"); is_control && wrapper=(sh -c)
sg "$(id -gn)" true || exit 2
# The wrappers' low priority lets their children stop first, as on a busy node.
cat >model <<'MODEL'
echo $BANYAN_DAEMON_PID >>started
until [ -e compute ]; do sleep 0.1; done
until [ -e finish ]; do :; done
MODEL
"$BANYAN" run --local-nodes 1 --ppn 16 --time-limit 20 chrt --idle 0 "${wrapper[@]}" \
  'exec chrt --other 0 sh model' >output 2>&1 & launcher_pid=$!
wait_until has_line_count started 16
daemon_pid=$(head -n 1 started)
watchdog_pid=$(awk '/^PPid:/ {print $2}' "/proc/$daemon_pid/status")
# The PID namespace is private, so these are the processes of the script's launch.
tree_pids=$(for pid in $(ls /proc | grep -x '[0-9]*'); do [ "/proc/$pid/exe" -ef "$BANYAN" ] && echo "$pid"; done)
signal_processes STOP $tree_pids
sleep 8; touch compute; sleep 1
signal_processes CONT "$watchdog_pid"
sleep 0.5
signal_processes CONT $tree_pids
touch finish
wait $launcher_pid && exit 0
cat output
grep -q 'stopped: rank' output && exit 1
exit 2
