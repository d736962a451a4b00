#!/bin/bash
# SIGUSR1 reaches a rank's programs, and the reader of a pipeline is spared only if it does not handle
# the signal. Here the model takes it with sigtimedwait, and its feeder has an EXIT trap. Expected: the
# model gets the signal, as in release 0.2.0.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] || echo "trap 'rm -f scratch' EXIT" >feeder.sh
echo 'echo input; sleep 15; echo input' >>feeder.sh
cat >model.py <<'SCRIPT'
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
open("started", "w").close()
print("checkpoint" if signal.sigtimedwait({signal.SIGUSR1}, 15) else "no signal")
SCRIPT
"$BANYAN" run -n 1 --time-limit 20 bash -c 'trap : USR1; bash feeder.sh | python3 model.py' </dev/null >output &
launcher_pid=$!
for _ in $(seq 100); do [ -e started ] && break; sleep 0.1; done
[ -e started ] && kill -USR1 "$launcher_pid" && wait "$launcher_pid" || exit 2
cat output
grep -q checkpoint output || exit 1
