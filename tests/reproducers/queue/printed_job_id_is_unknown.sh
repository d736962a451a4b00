#!/bin/bash
# `wait` must know a job whose id `run --detach` has printed. CONTROL=1 reads the ids only after that command has returned.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 4 || exit 2
submit_jobs() { "$BANYAN" run --tree a.tree --detach --no-wait --output none --members 4000 -n 4000 true 2>/dev/null; }
wait_for_jobs() { while read -r job_id; do timeout 20 "$BANYAN" wait --tree a.tree "$job_id"; ((++read_count < 200)) || cat >/dev/null; done 2>errors.txt; }
if [ -n "$CONTROL" ]; then submit_jobs >ids.txt || exit 2; wait_for_jobs <ids.txt; else submit_jobs | wait_for_jobs; fi
echo "$(grep -c 'no result' errors.txt) of 200 printed ids were unknown; the tree has $(("$("$BANYAN" jobs --tree a.tree | wc -l)" - 1)) jobs"
[ ! -s errors.txt ]
