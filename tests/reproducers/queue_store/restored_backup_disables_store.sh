#!/bin/bash
# The directory of a running tree is lost and restored from a backup, which lacks one result.
# The root can write there, so it must store later starts: a job without retries must not run again after a power loss.
# CONTROL=1 takes the backup after that result.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree run/a.tree --detach --no-wait --output none "$@"; }
run_job() { local job_id; job_id=$(submit_job true) && "$BANYAN" wait --tree run/a.tree "$job_id"; }
mkdir run
"$BANYAN" start --tree run/a.tree --local-nodes 1 --ppn 1 || exit 2
run_job || exit 2
sleep 0.5; cp -a run backup
run_job || exit 2
sleep 0.5; [ -z "$CONTROL" ] || { rm -r backup; cp -a run backup; }
rm -r run && cp -a backup run || exit 2

run_job || exit 2
sleep 35  # longer than the root's longest interval between two attempts to write
"$BANYAN" nodes drain --tree run/a.tree --node-indexes 0 || exit 2
job_id=$(submit_job sh -c 'echo started >>starts; [ -e resumed ] || exec sleep 1000') || exit 2
"$BANYAN" nodes resume --tree run/a.tree --node-indexes 0 || exit 2
wait_until test -s starts
sleep 1
ls run/a.tree.queue | xargs
simulate_power_loss
touch resumed
"$BANYAN" start --tree run/a.tree --resume --local-nodes 1 --ppn 1 || exit 1
timeout 20 "$BANYAN" wait --tree run/a.tree "$job_id"; wait_status=$?
echo "wait: $wait_status, starts: $(wc -l <starts); expected: 125 and 1"
[ "$wait_status $(wc -l <starts)" = "125 1" ] || exit 1
