#!/bin/bash
# An exception from a Python signal handler discards the result of a blocked call.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import os, signal, time
import banyan

class CheckpointRequest(Exception):
    pass

def handle_signal(number, frame):
    if os.environ.get("CONTROL") != "1":
        raise CheckpointRequest

def call_with_retry(function, *arguments):
    while True:
        try:
            return function(*arguments)
        except CheckpointRequest:
            pass

job = banyan.init()
banyan.fence()
if job.rank == 1:
    time.sleep(1)
    for tag in range(3):
        banyan.wait(banyan.isend(0, b"data", tag))
    time.sleep(2)
    banyan.finalize()
else:
    signal.signal(signal.SIGALRM, handle_signal)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    tags = []
    while 2 not in tags:
        tags.append(call_with_retry(banyan.recv, 1).tag)
    print("PASS" if tags == [0, 1, 2] else "FAULT", "delivered tags [0, 1, 2], received", tags)

    time.sleep(0.3)
    banyan.send(1, bytes(7 << 20))  # rank 1 finalizes before all of it is acknowledged
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    reports = []
    for function in (banyan.flush, banyan.finalize):
        try:
            call_with_retry(function)
        except banyan.RanksLostError:
            reports.append(function.__name__)
    print("PASS" if reports else "FAULT", "the failed send was reported by", reports)
PYTHON
PYTHONPATH=$PREFIX/lib/python3/dist-packages timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 python3 -B rank.py >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2
