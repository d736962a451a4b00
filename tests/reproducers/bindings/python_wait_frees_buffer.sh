#!/bin/bash
# While finalize flushes, a wait in another thread frees the buffer of an unfinished isend.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import os, threading, time
import banyan

SIZE = 12 << 20
other_buffers = []

def send_result():
    bytearray(20 << 20)  # after any larger allocation, malloc reuses freed buffers instead of unmapping them
    request = banyan.isend(1, b"A" * SIZE)
    other_buffers.append(bytes(100000))
    while os.environ.get("CONTROL") != "1":
        try:
            return banyan.wait(request, 0.1)
        except banyan.TimedOutError:
            pass
        except banyan.DisconnectedError:
            break
    other_buffers.append(b"B" * SIZE)

job = banyan.init()
banyan.fence()
if job.rank == 0:
    threading.Thread(target=send_result).start()
    time.sleep(0.5)
else:
    time.sleep(2)
    try:
        wrong_count = SIZE - banyan.recv(0).data.count(b"A")
        print("FAULT" if wrong_count else "PASS", "the message has", wrong_count, "wrong bytes")
    except banyan.RanksLostError:
        print("FAULT the sender crashed")
banyan.finalize()
PYTHON
PYTHONPATH=$PREFIX/lib/python3/dist-packages timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 python3 -B rank.py >output 2>&1
echo "status $?"
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2
