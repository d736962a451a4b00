#!/bin/bash
# In a job of `sbatch -N2 -n3 --gpus-per-task=1`, two ranks run on the node that has one of the job's GPUs. Expected: as many
# ranks as GPUs on each node. CONTROL=1 has one thread per core. LAUNCHER=srun uses srun. Character devices represent the GPUs.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2
printf 'Name=gpu File=/dev/%s\n' null zero full random >gres.conf
thread_count=$([ "$CONTROL" = 1 ] && echo 1 || echo 2)
NODE_RESOURCES="Gres=gpu:4 ThreadsPerCore=$thread_count" start_slurm GresTypes=gpu SelectTypeParameters=CR_Core
cat >rank.sh <<'END'
echo "$(hostname) $CUDA_VISIBLE_DEVICES"
END
timeout 20 sbatch --quiet -N2 -n3 --gpus-per-task=1 --output=errors \
  --wrap "echo \$SLURM_TASKS_PER_NODE; ${LAUNCHER:-$BANYAN run} sh rank.sh >output; echo \$? >status" || exit 2
wait_until test -s status
cat errors; sort output
[ "$(cat status)" = 0 ] && [ "$(grep -c ' [0-9]' output)" = 3 ] || exit 2
sort output | uniq -c | awk '$1 > split($3, gpus, ",") { exit 1 }'
