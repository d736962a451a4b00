#!/bin/bash
# As in srun, --cpus-per-rank 1 must replace the allocation's SLURM_CPUS_PER_TASK.
. "$(dirname "$0")/../support/common.sh"
get_cpu_count() { SLURM_JOB_ID=1 SLURM_CPUS_PER_TASK=2 "$BANYAN" run --local-nodes 1 -n 1 "$@" printenv SLURM_CPUS_PER_TASK; }
counts="$(get_cpu_count --cpus-per-rank 1) $(get_cpu_count) $(get_cpu_count --cpus-per-rank 1 -x SLURM_CPUS_PER_TASK=7)"
echo "with the option, without it, and with -x: $counts; expected 1 2 7"
[ "$counts" = "1 2 7" ]
