#!/bin/bash
# In a Slurm job, a step of --reserve ignores --gpus-per-task, --cpus-per-task, --distribution and SLURM_CPU_BIND.
# CONTROL=1 runs the same ranks without --reserve. Needs 2 CPUs.
. "$(dirname "$0")/../support/site.sh"
[ "$(nproc)" -ge 2 ] || exit 2
create_hosts 2; start_slurm_with_gpus
cat >model <<'END'
#!/bin/sh
echo "$BANYAN_RANK $(hostname) gpus=$CUDA_VISIBLE_DEVICES cpu_count=$(nproc)"
END
chmod +x model
compare_launches() {  # SLOT_COUNT SBATCH_OPTIONS LAUNCHER_OPTIONS
  local reserve="--reserve $1 mpiexec.banyan"
  [ "$CONTROL" = 1 ] && reserve=
  timeout 50 sbatch --wait --quiet --nodes=2 $2 --wrap \
    "banyan run $3 ./model >expected && banyan run $reserve $3 ./model >actual" && [ -s expected ] || exit 2
  echo "sbatch $2"
  diff <(sort expected) <(sort actual) || status=1
}
status=0
compare_launches 4 "--ntasks-per-node=2 --gpus-per-task=1" ""
compare_launches 2 "--ntasks-per-node=1 --cpus-per-task=2" "--bind-to cores"
compare_launches 4 "--ntasks-per-node=2 --distribution=cyclic" ""
exit $status
