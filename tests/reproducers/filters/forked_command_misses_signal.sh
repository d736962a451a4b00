#!/bin/bash
# A command that a shell forks while SIGTERM is pending must get that signal, also if another process of the group handles it.
# The Python rank blocks the signals that bash blocks around fork. With CONTROL=1 the other process has no handler.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'END'
import os, time
from signal import *

if not os.getenv("CONTROL"):
    signal(SIGTERM, lambda *_: os._exit(0))
if os.fork() == 0:
    time.sleep(60)
signal(SIGTERM, SIG_DFL)
pthread_sigmask(SIG_BLOCK, [SIGTERM, SIGCHLD])
open("ready", "w").close()
while SIGTERM not in sigpending():
    time.sleep(0.01)
os.fork()
pthread_sigmask(SIG_SETMASK, [])
time.sleep(60)
END
"$BANYAN" run -n 1 python3 rank.py </dev/null 2>run.err & launcher_pid=$!
wait_until test -e ready
kill -TERM $launcher_pid
wait $launcher_pid; [ $? = 143 ] || exit 2
! grep 'left running' run.err
