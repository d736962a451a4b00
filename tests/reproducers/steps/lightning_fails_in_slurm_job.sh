#!/bin/bash
# In a Slurm job, ranks get SLURM_NTASKS without SLURM_NTASKS_PER_NODE, which PyTorch Lightning refuses unless torchrun has started it.
# The rank tests that condition. CONTROL=1 runs it under srun.
. "$(dirname "$0")/../support/site.sh"
create_hosts 1; start_slurm
cat >train <<'END'
#!/bin/sh
echo "SLURM_NTASKS=$SLURM_NTASKS SLURM_NTASKS_PER_NODE=$SLURM_NTASKS_PER_NODE"
[ -n "$TORCHELASTIC_RUN_ID" ] || [ "${SLURM_NTASKS:-1}" = 1 ] || [ "$SLURM_NTASKS_PER_NODE" = 2 ]
END
chmod +x train
if [ "$CONTROL" = 1 ]; then launcher=srun; else launcher="banyan run --framework torch"; fi
timeout 60 sbatch --wait --quiet --output=output --nodes=1 --exclusive --wrap "$launcher --ntasks-per-node=2 ./train"
status=$?; cat output
grep -q SLURM_NTASKS output || exit 2
[ "$status" = 0 ] || exit 1
