#!/bin/bash
# Three members write to one --output file, and its device is full.
# Expected: the write error ends all three at once, because all their later output is discarded.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
for name in log log0 log1 log2; do ln -s /dev/full $name || exit 2; done
[ "${CONTROL:-0}" = 1 ] && pattern='log{member}' || pattern=log
SECONDS=0
"$BANYAN" run --members 3 -n 3 --output "$pattern" sh -c 'for i in $(seq 150); do echo $i; sleep 0.1; done'; exit_status=$?
echo "status $exit_status after $SECONDS s; the ranks write for 15 s unless they are ended"
[ "$exit_status" = 125 ] && [ "$SECONDS" -lt 10 ] || exit 1
