#!/bin/bash
# stdout is a Unix socket (as under Node.js, ksh or systemd) whose reader takes 8 KiB every 0.1 s.
# Expected: after the time limit all 100000 lines, which the rank wrote at its start, arrive.
. "$(dirname "$0")/../support/common.sh"
line_count=$(python3 - "$BANYAN" "${CONTROL:-0}" <<'PYTHON'
import os, socket, subprocess, sys, time
is_control = sys.argv[2] == "1"
read_end, write_end = os.pipe() if is_control else (end.detach() for end in socket.socketpair())
command = [sys.argv[1], "run", "-n", "1", "--time-limit", "2", "sh", "-c", "seq 100000; exec sleep 4"]
launcher = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=write_end)
os.close(write_end)
line_count = 0
while data := os.read(read_end, 8192):
    line_count += data.count(b"\n")
    time.sleep(0.1)
launcher.wait()
print(line_count)
PYTHON
) || exit 2
echo "received $line_count of 100000 lines"
[ "$line_count" = 100000 ] || exit 1
