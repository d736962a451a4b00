#!/bin/bash
# With `--export NONE`, a variable that Slurm's TaskProlog exports is missing on every host where it has the batch script's value:
# here on the batch host, but not on the other. CONTROL=1 omits the option. LAUNCHER=srun shows the expected behaviour.
TASK_PROLOG='echo "export LOCAL_SCRATCH=/scratch/$SLURMD_NODENAME"'
. "$(dirname "$0")/../support/slurm_user.sh"
echo 'echo "${LOCAL_SCRATCH:-unset}" >"value.$(/bin/hostname)"; /bin/touch ready.0 ready.1' >rank.sh
submit_job "${LAUNCHER:-$BANYAN run} $([ "$CONTROL" = 1 ] || echo --export=NONE) -n 2 /bin/sh rank.sh"
wait_until test -s status
[ "$(cat status)" = 0 ] || exit 2
grep . value.*
[ "$(cat value.* | xargs)" = "/scratch/n1 /scratch/n2" ]
