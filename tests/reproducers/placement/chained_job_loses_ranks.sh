#!/bin/bash
# A job with --ntasks-per-node=1 submits the next job with --nodes=2 --ntasks=8, which must start 8 ranks.
# CONTROL=1 submits the first job with --ntasks=1 instead.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_slurm
option=--ntasks-per-node=1; [ "$CONTROL" = 1 ] && option=--ntasks=1
printf '#!/bin/sh\nsrun hostname > srun_output\n%s run hostname > output\necho $? > status\n' "$BANYAN" > forecast
sbatch --quiet $option --wrap "sbatch --quiet --nodes=2 --ntasks=8 forecast" || exit 2
wait_until test -s status
echo "first job $option: srun started $(wc -l < srun_output) ranks, banyan $(wc -l < output) with status $(cat status) (expected 8)"
[ "$(cat status)" = 2 ] || [ "$(wc -l < output)" = 8 ] || exit 1
