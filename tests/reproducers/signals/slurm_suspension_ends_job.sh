#!/bin/bash
# Slurm suspends every process of a job, for gang scheduling, PreemptMode=SUSPEND or `scontrol suspend`. After `scontrol resume`
# all nodes are reported as lost. CONTROL=1 omits the suspension. LAUNCHER=srun shows the expected behaviour.
. "$(dirname "$0")/../support/slurm_user.sh"
echo 'touch "ready.$SLURM_PROCID"; until [ -e resumed ]; do sleep 0.1; done; sleep 1' >rank.sh
submit_job "${LAUNCHER:-$BANYAN run} -n 2 sh rank.sh"
is_job_stopped() { ! ps -u nobody -o stat= | grep -qv '^[TZ]'; }
if [ "$CONTROL" != 1 ]; then
  timeout 30 scontrol suspend "$JOB_ID" || exit 2
  wait_until is_job_stopped
  sleep "${SUSPENSION_S:-10}"  # the duration of the fault
  timeout 30 scontrol resume "$JOB_ID" || exit 2
fi
touch resumed
wait_until test -s status
cat output; echo "exit status $(cat status), expected 0"
[ "$(cat status)" = 0 ]
