#!/bin/bash
# After a signal handler has raised, "a repeated recv reports its result". Rank 1 receives
# with a SIGALRM timeout of up to 2 ms whose handler raises. Expected: it gets all 6000 messages.
. "$(dirname "$0")/../support/common.sh"
export PYTHONPATH=$PREFIX/lib/python3/dist-packages
cat >model.py <<'PYTHON'
import os, random, signal, time
import banyan

MESSAGE_COUNT = 6000
is_armed = False

def raise_timeout(*_):
    global is_armed
    if is_armed and os.getenv("CONTROL") != "1":
        is_armed = False
        raise TimeoutError

if banyan.init().rank == 0:
    for tag in range(MESSAGE_COUNT):
        banyan.send(1, b"data", tag)
        time.sleep(random.random() * 0.002)
else:
    signal.signal(signal.SIGALRM, raise_timeout)
    received_count = 0
    while True:
        message = None
        try:
            is_armed = True
            signal.setitimer(signal.ITIMER_REAL, 1e-6 + random.random() ** 2 * 0.002)
            message = banyan.recv(0)
            is_armed = False
        except TimeoutError:
            pass
        except banyan.RanksLostError:
            is_armed = False
            break
        received_count += message is not None
    signal.setitimer(signal.ITIMER_REAL, 0)
    print(received_count)
banyan.finalize()
PYTHON
received_count=$("$BANYAN" run -n 2 --time-limit 60 python3 -B model.py </dev/null) || exit 2
echo "received $received_count of 6000 messages"
[ "$received_count" = 6000 ] || exit 1
