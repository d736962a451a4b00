#!/bin/bash
# --output names the file that is already the launcher's stderr. Expected: it is not truncated.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 2 || exit 2
echo "earlier line" > job.log
[ "${CONTROL:-0}" = 1 ] && options=() || options=(--detach)
job_id=$("$BANYAN" run --tree a.tree "${options[@]}" -n 1 --output job.log echo "new line" 2>>job.log)
[ -z "$job_id" ] || "$BANYAN" wait --tree a.tree "$job_id"
echo "job.log: $(paste -sd '|' job.log)"
grep -qx "earlier line" job.log || exit 1
