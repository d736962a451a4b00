#!/bin/bash
# In the last task of a job array with `-N2 -n3 --gpus-per-task=1`, two ranks run on the node that has one of its GPUs. That
# task has the array's job id, for which scontrol lists all tasks. Expected: as many ranks as GPUs on each node.
# CONTROL=1 submits an array of one task. Character devices represent the GPUs.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2
printf 'Name=gpu File=/dev/%s\n' null zero full random >gres.conf
NODE_RESOURCES="Gres=gpu:4 ThreadsPerCore=2" start_slurm GresTypes=gpu SelectTypeParameters=CR_Core
cat >rank.sh <<'END'
echo "$(hostname) $CUDA_VISIBLE_DEVICES"
END
task_indexes=$([ "$CONTROL" = 1 ] && echo 2 || echo 1-2)
timeout 20 sbatch --quiet --array="$task_indexes" -N2 -n3 --gpus-per-task=1 --output=errors.%a \
  --wrap "$BANYAN run sh rank.sh >output.\$SLURM_ARRAY_TASK_ID; echo \$? >status.\$SLURM_ARRAY_TASK_ID" || exit 2
wait_until test -s status.2
grep . errors.* output.*
[ "$(cat status.2)" = 0 ] && [ "$(grep -c ' [0-9]' output.2)" = 3 ] || exit 2
sort output.2 | uniq -c | awk '$1 > split($3, gpus, ",") { exit 1 }'
