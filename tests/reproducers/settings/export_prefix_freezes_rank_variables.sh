#!/bin/bash
# In a batch script, -x 'SLURM_*' must not give every rank the batch task's SLURM_PROCID and SLURM_LOCALID.
# CONTROL=1 leaves out -x.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_slurm
option="-x 'SLURM_*'"; [ "$CONTROL" = 1 ] && option=
printf '#!/bin/sh\necho $SLURM_PROCID:$SLURM_LOCALID:$SLURM_NODEID\n' > rank; chmod +x rank
sbatch --quiet --wait --nodes=2 --ntasks-per-node=2 --wrap "$BANYAN run $option ./rank > output" || exit 2
echo "SLURM_PROCID:SLURM_LOCALID:SLURM_NODEID of the ranks: $(sort output | xargs) (expected 0:0:0 1:1:0 2:0:1 3:1:1)"
[ "$(sort output | xargs)" = "0:0:0 1:1:0 2:0:1 3:1:1" ] || exit 1
