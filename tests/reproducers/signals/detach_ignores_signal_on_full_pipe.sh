#!/bin/bash
# `run --detach` must end at SIGTERM while its stdout is a full pipe. CONTROL=1 leaves the pipe empty.
. "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts n0 --ppn 1 || exit 2
python3 - "$BANYAN" <<'PYTHON'
import fcntl, os, subprocess, sys, time
read_end, write_end = os.pipe()
if os.environ.get("CONTROL") != "1":
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
submitter = subprocess.Popen([sys.argv[1], *"run --tree a.tree --detach -n 1 true".split()], stdout=write_end)
time.sleep(1)
submitter.terminate()
time.sleep(12)
status = submitter.poll()
submitter.kill()
submitter.wait()
print(f"exit status 12 s after SIGTERM: {status}; expected an exit")
sys.exit(int(status is None))
PYTHON
