#!/bin/bash
# scancel ends the allocation of a resident tree. Slurm's SIGTERM ends the running job, and in the 7 s until the daemons exit the
# root starts the next one, which truncates its output file and never gets SIGTERM or a result. RETRY_COUNT=1 shows the same for a
# retry. CONTROL=1 runs `banyan stop` before scancel.
source "$(dirname "$0")/../support/slurm_user.sh"
export BANYAN RETRY_COUNT=${RETRY_COUNT:-0}
cat >workflow <<'END'
echo previous_output >queued.log
"$BANYAN" start --tree a.tree || exit
running_job=$("$BANYAN" run --tree a.tree --detach --retries "$RETRY_COUNT" -n 2 \
  sh -c 'until [ -e submitted ]; do sleep 0.1; done; touch ready.$BANYAN_RANK; exec sleep 100')
queued_job=$("$BANYAN" run --tree a.tree --detach --no-wait --output queued.log -n 2 sleep 100)
touch submitted
"$BANYAN" wait --tree a.tree "$running_job" "$queued_job"
END
has_allocation_ended() { [ -z "$(squeue --noheader)" ]; }
submit_job 'bash workflow'
if [ -n "$CONTROL" ]; then $AS_USER timeout 30 "$BANYAN" stop --tree a.tree || exit 2; fi
$AS_USER timeout 15 scancel "$JOB_ID" || exit 2
wait_until has_allocation_ended
$AS_USER timeout 30 "$BANYAN" log --tree a.tree | grep job_ | tee events
start_count=$(grep -c job_started events) || exit 2
echo "$start_count attempt(s) started, and queued.log has '$(cat queued.log)'; expected 1 and 'previous_output'"
[ "$start_count" = 1 ] && grep -q previous_output queued.log
