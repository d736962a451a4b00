#!/bin/bash
# O5: --output names the file that is already the launcher's stderr. Expected: it is not truncated.
. "$(dirname "$0")/../common.sh"
exec </dev/null
"$B" start --tree a.tree --local-nodes 2 || exit 2
echo "earlier line" > job.log
[ "${CONTROL:-0}" = 1 ] && options=() || options=(--detach)
job_id=$("$B" run --tree a.tree "${options[@]}" -n 1 --output job.log echo "new line" 2>>job.log)
[ -z "$job_id" ] || "$B" wait --tree a.tree "$job_id"
echo "job.log: $(paste -sd '|' job.log)"
grep -qx "earlier line" job.log || exit 1
