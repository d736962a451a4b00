#!/bin/bash
# A batch job with --nodes=3 --ntasks=5 --ntasks-per-node=2 has 5 tasks, also if the launch line repeats -N 3.
# CONTROL=1 leaves out -N 3.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_slurm
options="-N 3"; [ "$CONTROL" = 1 ] && options=
sbatch --quiet --wait --nodes=3 --ntasks=5 --ntasks-per-node=2 --output=log \
  --wrap "srun $options hostname > srun_output; $PREFIX/bin/srun.banyan $options hostname > output" || { cat log; exit 2; }
echo "options '$options': srun started $(wc -l < srun_output) ranks, srun.banyan $(wc -l < output) (expected 5)"
[ "$(wc -l < output)" = 5 ] || exit 1
