#!/bin/bash
# A long job holds host b. A job that avoids host a, as a retry or through --exclude, waits for b. An unrelated job
# must be able to use the idle host a meanwhile. CONTROL=1 omits the waiting jobs.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
tree=(--tree "$WORK/a.tree")
submit_job() { "$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 "$@" || exit 2; }
has_retry() { "$BANYAN" log "${tree[@]}" | grep -q job_retried; }
"$BANYAN" start "${tree[@]}" --spawn local --hosts a,b --ppn 1 || exit 2
submit_job --exclude a sleep 100 >/dev/null
[ "$CONTROL" = 1 ] || { job_id=$(submit_job --retries 1 false); wait_until has_retry; }
"$BANYAN" run "${tree[@]}" -n 1 --time-limit 3 true; retry_status=$?
[ "$CONTROL" = 1 ] || { "$BANYAN" kill "${tree[@]}" "$job_id" && submit_job --exclude a true >/dev/null || exit 2; }
"$BANYAN" run "${tree[@]}" -n 1 --time-limit 3 true; exclusion_status=$?
echo "behind a retry: status $retry_status; behind a job with --exclude: status $exclusion_status; expected 0 and 0"
[ "$retry_status $exclusion_status" = "0 0" ]
