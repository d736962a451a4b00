#!/bin/bash
# A run directory is removed and created again while its tree still runs a job, and a new tree starts in it.
# The end of that job must not damage the new tree's queue store.
# The new tree ends in a power loss, or with STOP=1 in `stop --keep-queue`.
# CONTROL=1 lets the old tree's job end before the new tree starts.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree run/a.tree --detach --no-wait --output none "$@"; }
mkdir run
"$BANYAN" start --tree run/a.tree --local-nodes 1 --ppn 1 || exit 2
submit_job sh -c 'touch old_started; until [ -e release ]; do sleep 0.05; done' >/dev/null || exit 2
wait_until test -e old_started
[ -z "$CONTROL" ] || { touch release; sleep 1; }

rm -r run && mkdir run
"$BANYAN" start --tree run/a.tree --local-nodes 1 --ppn 1 || exit 2
for _ in 1 2; do finished_job=$(submit_job true) && "$BANYAN" wait --tree run/a.tree "$finished_job" || exit 2; done
"$BANYAN" nodes drain --tree run/a.tree --node-indexes 0 || exit 2
queued_jobs=$(for index in 1 2 3; do submit_job sh -c "echo $index >>starts" 2>/dev/null || exit 2; done) || exit 2
size_before=$(stat -c %s run/a.tree.queue/jobs-1-0)
touch release
sleep 1
echo "the size of jobs-1-0 has changed from $size_before to $(stat -c %s run/a.tree.queue/jobs-1-0) bytes"

if [ -n "$STOP" ]; then "$BANYAN" stop --tree run/a.tree --keep-queue || exit 1; else simulate_power_loss; fi
"$BANYAN" start --tree run/a.tree --resume --local-nodes 1 --ppn 1; resume_status=$?
timeout 20 "$BANYAN" wait --tree run/a.tree $queued_jobs 2>/dev/null; wait_status=$?
echo "start --resume: $resume_status; wait: $wait_status; jobs that ran: $(cat starts 2>/dev/null | xargs)"
[ "$resume_status $wait_status $(cat starts 2>/dev/null | xargs)" = "0 0 1 2 3" ] || exit 1
