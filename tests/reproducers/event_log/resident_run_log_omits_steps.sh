#!/bin/bash
# The --log file of a --reserve job on a resident tree lacks its steps, so it does not say which one has failed.
# CONTROL=1 uses a cold launch.
. "$(dirname "$0")/../support/common.sh"
options=(--local-nodes 2)
[ "$CONTROL" = 1 ] || { "$BANYAN" start --tree a.tree --local-nodes 2 || exit 2; options=(--tree a.tree); }
"$BANYAN" run "${options[@]}" --reserve 2 --log run.log "$BANYAN" run true </dev/null || exit 2
result_count=$(grep -c job_finished run.log)
echo "run.log has $result_count result(s); expected 2: the step's and the script's"
[ "$result_count" = 2 ]
