#!/bin/bash
# A negative timeout polls instead of waiting, and broadcast truncates a buffer of doubles.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import os, time
from array import array
import banyan

is_control = os.environ.get("CONTROL") == "1"
job = banyan.init()
values = array("d", range(8) if job.rank == 0 else [0] * 8)
try:
    result = banyan.broadcast(values.tobytes() if is_control else values, 0)
    if job.rank == 1:
        print("PASS" if len(result) == 64 else "FAULT", "a broadcast of 8 doubles gave", array("d", result))
except (TypeError, banyan.InvalidArgumentError):
    print("PASS the array was refused")
if job.rank == 0:
    time.sleep(1)
    banyan.send(1, b"data")
else:
    try:
        print("PASS received", banyan.recv(0, None if is_control else -1))
    except banyan.InvalidArgumentError:
        print("PASS timeout_s=-1 was refused")
    except banyan.TimedOutError:
        print("FAULT recv with timeout_s=-1 raised TimedOutError at once")
banyan.fence()
banyan.finalize()
PYTHON
PYTHONPATH=$PREFIX/lib/python3/dist-packages timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 python3 -B rank.py >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2
