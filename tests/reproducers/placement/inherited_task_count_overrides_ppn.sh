#!/bin/bash
# A job of one task submits `sbatch --nodes=3 --exclusive`, which inherits SLURM_NTASKS=1. `--ppn 4` must start 12 ranks there,
# as `mpirun -npernode 4` and `mpiexec.hydra -ppn 4` do. CONTROL=1 submits the same job from the login shell.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_slurm
cat > submit.sh <<END
sbatch --quiet --nodes=3 --exclusive --output=log --wrap '$BANYAN run --ppn 4 hostname > output; echo \$? > exit_status'
END
if [ "$CONTROL" = 1 ]; then sh submit.sh; else sbatch --quiet --ntasks=1 --output=/dev/null --wrap "sh submit.sh"; fi || exit 2
wait_until test -s exit_status
cat log; echo "--ppn 4 on 3 nodes: status $(cat exit_status), $(wc -l < output) rank(s) ran (expected 12)"
[ "$(wc -l < output)" = 12 ] || exit 1
