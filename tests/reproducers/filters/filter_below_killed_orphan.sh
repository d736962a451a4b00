#!/bin/bash
# "filters have until 1 s after the SIGKILL". In `timeout 60 model > >(gzip)`, gzip is a child of
# timeout, which has its own process group. Expected: the log is complete after the job's time limit.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && OPTION=--foreground
timeout 60 "$BANYAN" run -n 1 --time-limit 2 \
  bash -c "timeout $OPTION 60 sh -c 'seq 1000; exec sleep 60' > >(gzip >log.gz); true" </dev/null
[ $? = 124 ] && [ -e log.gz ] || exit 2
line_count=$(zcat log.gz 2>/dev/null | wc -l)
echo "log.gz has $line_count of 1000 lines"
[ "$line_count" = 1000 ] || exit 1
