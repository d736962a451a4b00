#!/bin/bash
# A tree runs in a Slurm job on n1. `nodes add n2` on the login node must refuse that host, which is
# not in the allocation, and must not submit a job. CONTROL=1 gives the command the job's SLURM_JOB_ID.
. "$(dirname "$0")/../support/two_users.sh"
export TMPDIR=$WORK
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2
start_slurm
job_id=$(timeout 30 sbatch --parsable --nodelist=n1 --output=output --wrap "$BANYAN start --tree tree && touch started; sleep 100") || exit 2
wait_until test -e started
env ${CONTROL:+SLURM_JOB_ID=$job_id} timeout 60 "$BANYAN" nodes add --tree tree n2
echo "nodes add has status $?"
squeue --noheader --format='job %i (%j) on %N' | tee jobs
"$BANYAN" stop --tree tree
[ "$(wc -l <jobs)" = 1 ]
