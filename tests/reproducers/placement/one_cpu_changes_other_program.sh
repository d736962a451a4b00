#!/bin/bash
# One program's --cpus-per-rank 1 must not change another program's SLURM_CPUS_PER_TASK. CONTROL=1 requests 2 CPUs.
. "$(dirname "$0")/../support/common.sh"
cpu_count=1; [ "$CONTROL" = 1 ] && cpu_count=2
SLURM_JOB_ID=1 SLURM_CPUS_PER_TASK=2 "$BANYAN" run --local-nodes 1 $OPTIONS -n 1 printenv SLURM_CPUS_PER_TASK \
  : -n 1 --cpus-per-rank $cpu_count true >output </dev/null || exit 2
echo "the first program's SLURM_CPUS_PER_TASK is $(cat output); expected 2"
[ "$(cat output)" = 2 ]
