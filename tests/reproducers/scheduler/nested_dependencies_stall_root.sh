#!/bin/bash
# A rank submits a detached ensemble, and then an attached one that depends on it. Each admission of the root then costs
# the product of their sizes. The root stalls, and 5 s of work take minutes. CONTROL=1 runs the script outside a job.
. "$(dirname "$0")/../support/namespaces.sh"
export BANYAN TREE=$WORK/a.tree
"$BANYAN" start --tree "$TREE" --local-nodes 4 --ppn 4 || exit 2
workflow='ids=$("$BANYAN" run --tree "$TREE" --detach --no-wait --output none --members 2000 -n 2000 true) &&
  "$BANYAN" run --tree "$TREE" --after "$ids" --members 1000 -n 1000 true'
is_control || launcher=("$BANYAN" run --tree "$TREE" -n 1)
start_time=$SECONDS
timeout -s KILL 60 "${launcher[@]}" sh -c "$workflow" >/dev/null 2>&1; exit_status=$?
echo "status $exit_status after $((SECONDS - start_time)) s, and $(grep -c job_finished a.tree.log) jobs have finished; expected 0 within 60 s"
[ $exit_status = 0 ]
