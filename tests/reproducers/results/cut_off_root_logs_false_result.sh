#!/bin/bash
# The log must have one result per job, the one that `wait` returns. During a 2.8 s outage of the root's host, its successor
# runs a queued job within the job's time limit. CONTROL=1 has no outage.
source "$(dirname "$0")/../support/two_hosts.sh"
"$BANYAN" run --tree a.tree --detach -n 8 sh -c 'until [ -e finish ]; do sleep 0.05; done' >/dev/null || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait --time-limit 2.5 -n 1 touch has_run 2>/dev/null) || exit 2
[ -n "$CONTROL" ] || start_outage 2.8
touch finish; sleep 3.5
"$BANYAN" wait --tree a.tree "$job_id" && [ -e has_run ] && "$BANYAN" stop --tree a.tree || exit 2
"$BANYAN" log --tree a.tree | grep "job_finished .*$job_id" | tee results.txt
[ -s results.txt ] || exit 2
false_count=$(grep -cv 'status 0$' results.txt)
echo "wait returned 0; the log has $false_count other results of the job"
[ "$false_count" = 0 ] || exit 1
