#!/bin/bash
# The root's host loses its link to the nodes for 2.8 s, so the root is replaced; a job is submitted on a compute host.
# `wait` and `jobs` on the root's host must know that job, if need be after the outage. CONTROL=1 gives them after it.
source "$(dirname "$0")/../support/two_hosts.sh"
start_outage 2.8
job_id=$($on_nodes "$BANYAN" run --tree a.tree --detach -n 1 sleep 6) || exit 2
[ -n "$CONTROL" ] && sleep 4
"$BANYAN" jobs --tree a.tree >jobs.txt; listed_count=$(grep -c "$job_id" jobs.txt)
"$BANYAN" wait --tree a.tree "$job_id"; first_status=$?
wait $timer_pid; sleep 2
"$BANYAN" wait --tree a.tree "$job_id" || exit 2
echo "jobs listed the running job $listed_count time(s); wait gave $first_status, and a later wait gave 0"
[ $first_status = 0 ] && [ "$listed_count" = 1 ] || exit 1
