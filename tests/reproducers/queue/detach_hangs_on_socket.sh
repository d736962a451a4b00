#!/bin/bash
# The reader of `run --detach --members 2000` waits for the first job before it reads more ids. If stdout is a socket, poll() stops
# reporting POLLOUT although the ids fit, so no job is submitted and both commands hang. CONTROL=1 uses a pipe.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts n0 --ppn 1 || exit 2
python3 - "$BANYAN" <<'PYTHON'
import os, socket, subprocess, sys
banyan = sys.argv[1]
is_control = os.environ.get("CONTROL") == "1"
read_end, write_end = os.pipe() if is_control else [end.detach() for end in socket.socketpair()]
arguments = "run --tree a.tree --detach --no-wait --members 2000 -n 2000 true".split()
submitter = subprocess.Popen([banyan, *arguments], stdout=write_end)
os.close(write_end)
reader = open(read_end, "rb", buffering=0)
job_id = reader.readline().strip()
try:
    status = subprocess.run([banyan, "wait", "--tree", "a.tree", job_id], timeout=15).returncode
except subprocess.TimeoutExpired:
    status = "timeout"
submitter.kill()
submitter.wait()
print(f"wait for the first job: {status}; expected 0")
sys.exit(int(status != 0) if job_id else 2)
PYTHON
