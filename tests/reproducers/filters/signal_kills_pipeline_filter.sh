#!/bin/bash
# Known issue: see docs/known-issues.md.
# The time limit ends `model | gzip`, whose model has no handler for SIGTERM. Expected: log.gz
# has the lines that the model wrote earlier. CONTROL=1 uses `> >(gzip)`.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && redirection='> >(gzip >log.gz)' || redirection='| gzip >log.gz'
"$BANYAN" run -n 1 --time-limit 2 bash -c "sh -c 'seq 1000; exec sleep 30' $redirection"
[ $? = 124 ] || exit 2
line_count=$(gzip -dc log.gz | wc -l)
echo "log.gz has $line_count of 1000 lines"
[ "$line_count" = 1000 ] || exit 1
