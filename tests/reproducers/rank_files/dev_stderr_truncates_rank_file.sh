#!/bin/bash
# A rank's `echo > /dev/stderr` must not erase the output that it has already written. CONTROL=1 uses `>&2`.
source "$(dirname "$0")/../support/common.sh"
redirection='>/dev/stderr'; [ "$CONTROL" = 1 ] && redirection='>&2'
program="seq 1000; echo warning $redirection; echo end"
"$BANYAN" run -n 1 --output 'log.%t' sh -c "$program" || exit 2
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 sh -c "$program") && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
line_counts="$(wc -l <log.0) $(wc -l <"banyan-$job_id.0.out")"
echo "lines with a %t pattern and in a detached job's default file: $line_counts, expected 1002 1002"
[ "$line_counts" = "1002 1002" ]
