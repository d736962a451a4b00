#!/bin/bash
# Host n0 has the root and a node. Its network is down for 2.5 s; meanwhile a detached and an attached job exit there
# with status 3. Both must be reported as failed. CONTROL=1 has no outage.
HOSTS='n[0-4]'; source "$(dirname "$0")/../support/two_hosts.sh"
program='touch started.$0; until [ -e release ]; do sleep 0.05; done; echo "$0: the model failed"; exit 3'
job_id=$("$BANYAN" run --tree a.tree --exclude 'n[1-4]' -n 1 --detach --output detached.txt sh -c "$program" detached) || exit 2
"$BANYAN" run --tree a.tree --exclude 'n[1-4]' -n 1 --output 'attached.%t' sh -c "$program" attached </dev/null & launcher_pid=$!
until [ -e started.attached ]; do kill -0 $launcher_pid || exit 2; sleep 0.1; done; sleep 0.3
[ -n "$CONTROL" ] || start_outage 2.5
touch release; sleep 4
wait $launcher_pid; run_status=$?
"$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
"$BANYAN" log --tree a.tree | cut -c12-170; "$BANYAN" jobs --tree a.tree; cat detached.txt attached.0
echo "both ranks exited with 3; banyan wait gave $wait_status, and banyan run gave $run_status"
[ $wait_status != 0 ] && [ $run_status != 0 ] || exit 1
