#!/bin/bash
# A resident tree outside Slurm gives one exclusive GPU to two jobs, if two Slurm jobs submit them.
# CONTROL=1 submits both from the login host.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2; start_slurm
start_agent n2 CUDA_VISIBLE_DEVICES=0,1
"$BANYAN" start --tree gpu.tree $AGENT --hosts n2 --ppn 4 || exit 2
cat >train <<'END'
#!/bin/sh
echo "$CUDA_VISIBLE_DEVICES" >"gpu.$1"
until [ -e release ]; do sleep 0.1; done
END
chmod +x train
for name in a b; do
  command="timeout 100 banyan run --tree gpu.tree -n 1 --gpus-per-rank 1 ./train $name"
  if [ "$CONTROL" = 1 ]; then $command & else sbatch --wait --quiet --nodelist=n1 --ntasks=1 --wrap "$command" & fi
  wait_until test -s "gpu.$name"
done
grep . gpu.a gpu.b; touch release; wait
! cmp -s gpu.a gpu.b || exit 1
