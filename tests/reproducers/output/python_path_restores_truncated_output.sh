#!/bin/bash
# A rank whose wrapper sets PYTHONPATH keeps banyan's PYTHONUNBUFFERED without its sitecustomize. A signal
# during a blocked print then drops the rest of the text, with status 0. CONTROL=1 sets another variable.
. "$(dirname "$0")/../support/common.sh"
unset PYTHONUNBUFFERED
[ "$CONTROL" = 1 ] && name=OTHER_PATH || name=PYTHONPATH
cat >rank.py <<'PYTHON'
import signal
signal.signal(signal.SIGUSR1, lambda *_: None)
text = "\n".join(map(str, range(2_000_000)))
open("ready", "w").close()
print(text)
PYTHON
mkfifo pipe
(until [ -e may_read ]; do sleep 0.1; done; wc -l >line_count) <pipe &
"$BANYAN" run -n 1 --time-limit 60 env "$name=$WORK" python3 rank.py >pipe </dev/null & launcher_pid=$!
wait_until test -e ready
sleep 0.5; kill -USR1 $launcher_pid; sleep 0.5
touch may_read
wait $launcher_pid || exit 2
wait
echo "status 0, $(<line_count) of 2000000 lines"
[ "$(<line_count)" = 2000000 ] || exit 1
