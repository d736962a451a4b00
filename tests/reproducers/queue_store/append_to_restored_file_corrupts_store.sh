#!/bin/bash
# The directory of a running tree is restored from a backup that precedes the root's last snapshot, so its jobs file is the longer one.
# A job that is confirmed after the restore must run after a power loss. CONTROL=1 takes the backup after that snapshot.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree run/a.tree --detach --no-wait --output none "$@"; }
# A large environment only makes the root write a snapshot after fewer jobs.
run_job() { local job_id; job_id=$(PADDING=$(head -c 100000 /dev/zero | tr '\0' x) submit_job true) && "$BANYAN" wait --tree run/a.tree "$job_id"; }
get_size() { stat -c %s "$1/a.tree.queue/jobs-1-0"; }
mkdir run
"$BANYAN" start --tree run/a.tree --local-nodes 1 --ppn 1 || exit 2
for _ in $(seq 20); do run_job || exit 2; done
sleep 0.5; cp -a run backup
for _ in $(seq 200); do run_job || exit 2; [ "$(get_size run)" -lt "$(get_size backup)" ] && break; done
"$BANYAN" nodes drain --tree run/a.tree --node-indexes 0 || exit 2
sleep 0.5; [ -z "$CONTROL" ] || { rm -r backup; cp -a run backup; }
rm -r run && cp -a backup run || exit 2

job_id=$(submit_job touch has_run) || exit 2
simulate_power_loss
"$BANYAN" start --tree run/a.tree --resume --local-nodes 1 --ppn 1 || exit 1
timeout 20 "$BANYAN" wait --tree run/a.tree "$job_id" && [ -e has_run ] || exit 1
echo "the job has run"
