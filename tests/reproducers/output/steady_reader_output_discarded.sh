#!/bin/bash
# stdout's reader takes 8 KiB every 0.1 s, so the pipe is never blocked for 1 s.
# Expected: after the time limit all 100000 lines, which the rank wrote at its start, arrive.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && time_limit=60 || time_limit=2
line_count=$({
  wait_until test -e reader_started
  "$BANYAN" run -n 1 --time-limit $time_limit sh -c 'seq 100000; exec sleep 4'
} | python3 -c '
import os, time
open("reader_started", "w").close()
line_count = 0
while data := os.read(0, 8192):
    line_count += data.count(b"\n")
    time.sleep(0.1)
print(line_count)')
echo "received $line_count of 100000 lines"
[ "$line_count" = 100000 ] || exit 1
