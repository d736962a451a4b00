#!/bin/bash
# After Ctrl-Z and its SIGCONT, a rank that runs below script(1) stays stopped, so the job hangs. CONTROL=1 sends no signal.
. "$(dirname "$0")/../support/common.sh"
command -v script >/dev/null || exit 2
echo 'echo $PPID >script_pid; until [ -e gate ]; do : >running; sleep 0.05; done' >rank.sh
"$BANYAN" run -n 1 --time-limit 30 --kill-timeout 1 script -qec "exec sh rank.sh" /dev/null </dev/null & launcher_pid=$!
wait_until test -e running
script_pid=$(<script_pid)
is_stopped() { grep -q '^State:.T' "/proc/$1/status"; }
has_read_sigchld() { ((0x$(awk '/^ShdPnd/ { print $2 }' "/proc/$script_pid/status") >> 16 & 1 ^ 1)); }
if [ "$CONTROL" != 1 ]; then
  kill -TSTP $launcher_pid
  wait_until is_stopped "$script_pid"
  sleep 1; rm -f running
  kill -CONT $launcher_pid
  # An earlier exit is the case of script_command_misses_exit_after_suspension.sh.
  wait_until test -e running
  wait_until has_read_sigchld
fi
touch gate; wait $launcher_pid; status=$?
echo "status $status, expected 0"
[ $status = 0 ] || { [ $status = 124 ] && exit 1; exit 2; }
