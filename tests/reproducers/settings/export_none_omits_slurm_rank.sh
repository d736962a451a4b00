#!/bin/bash
# In a Slurm job, ranks must get SLURM_PROCID with --export NONE, also if Slurm has not started the daemons.
# CONTROL=1 exports SLURM_JOB_ID.
. "$(dirname "$0")/../support/common.sh"
variables=NONE; [ "$CONTROL" = 1 ] && variables=SLURM_JOB_ID
rank=$(SLURM_JOB_ID=1 "$BANYAN" run --local-nodes 2 -n 1 --export $variables sh -c 'echo $SLURM_PROCID') || exit 2
echo "SLURM_PROCID is '$rank'; expected 0"
[ "$rank" = 0 ]
