#!/bin/bash
# An endless background writer, and a reader of about 10 MB/s. The job should end soon after --filter-timeout. CONTROL=1: a fast reader.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && delay_s=0 || delay_s=0.005
"$BANYAN" run -n 1 --filter-timeout 2 --time-limit 20 sh -c 'yes &' </dev/null |
  python3 -c "import sys, time
while sys.stdin.buffer.read(65536): time.sleep($delay_s)"
case ${PIPESTATUS[0]} in 125) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
