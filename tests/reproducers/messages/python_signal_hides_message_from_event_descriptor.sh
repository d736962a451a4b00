#!/bin/bash
# After a signal handler has raised in banyan.recv, the kept message does not make the event descriptor readable.
# CONTROL=1 raises the exception in select instead.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import os, select, signal, sys, time
import banyan
rank = banyan.init().rank
banyan.fence()
if rank == 1:
    time.sleep(1)
    banyan.send(0, b"work")
else:
    descriptor = banyan.get_event_fd()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    try:
        select.select([descriptor], [], []) if os.getenv("CONTROL") == "1" else banyan.recv(1)
        sys.exit("the handler has not raised")
    except KeyboardInterrupt:
        is_readable = bool(select.select([descriptor], [], [], 3)[0])
    print(f"readable={is_readable} waiting={banyan.recv(1, 0).data}")
banyan.fence()
banyan.finalize()
PYTHON
PYTHONPATH=$PREFIX/lib/python3/dist-packages "$BANYAN" run --local-nodes 1 --ppn 2 --time-limit 30 python3 -B rank.py >output </dev/null || exit 2
cat output
grep -q readable=True output
