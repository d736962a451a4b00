#!/bin/bash
# A program that a rank's script runs below timeout(1) never gets the job's SIGTERM, although it writes the exited rank's output.
# CONTROL=1 runs it without timeout.
. "$(dirname "$0")/../support/common.sh"
cat >model.py <<'PYTHON'
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(open("checkpoint", "w").close()))
open("ready", "w").close()
time.sleep(60)
PYTHON
wrapper=$([ "$CONTROL" = 1 ] || echo timeout 3600)
"$BANYAN" run -n 1 --kill-timeout 4 bash -c "$wrapper python3 model.py; echo ended" </dev/null &
launcher_pid=$!
wait_until test -e ready
kill -TERM $launcher_pid
wait $launcher_pid
[ -e checkpoint ]
