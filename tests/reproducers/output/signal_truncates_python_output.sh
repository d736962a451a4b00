#!/bin/bash
# A Python rank that Ctrl-Z or a handled SIGUSR1 interrupts in a blocked print loses the rest of that text, with status 0.
# CONTROL=1 sends no signal.
. "$(dirname "$0")/../support/common.sh"
unset PYTHONUNBUFFERED
cat >rank.py <<'PYTHON'
import signal
signal.signal(signal.SIGUSR1, lambda *_: None)
text = "\n".join(map(str, range(2_000_000)))
open("ready", "w").close()
print(text)
PYTHON
mkfifo pipe
result=0
for signal in TSTP USR1; do
  rm -f ready may_read
  (until [ -e may_read ]; do sleep 0.1; done; wc -l >line_count) <pipe &
  "$BANYAN" run -n 1 --time-limit 60 python3 rank.py >pipe </dev/null &
  launcher_pid=$!
  wait_until test -e ready
  sleep 0.5
  [ "$CONTROL" = 1 ] || kill -$signal $launcher_pid
  sleep 0.5
  kill -CONT $launcher_pid
  touch may_read
  wait $launcher_pid || exit 2
  wait
  echo "SIG$signal: status 0, $(<line_count) of 2000000 lines"
  [ "$(<line_count)" = 2000000 ] || result=1
done
exit $result
