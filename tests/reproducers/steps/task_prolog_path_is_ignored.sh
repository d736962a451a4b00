#!/bin/bash
# The task prolog exports a PATH that has the program, but the program is searched before the prolog runs.
# CONTROL=1 runs the same command with srun.
. "$(dirname "$0")/../support/site.sh"
create_hosts 1; start_slurm; mkdir modules
printf '%s\n' '#!/bin/sh' 'echo found' >modules/model
printf '%s\n' '#!/bin/sh' "echo export PATH=$WORK/modules:\$PATH" >prolog
chmod +x modules/model prolog
if [ "$CONTROL" = 1 ]; then launcher=srun; else launcher=srun.banyan; fi
timeout 60 sbatch --wait --quiet --output=output --ntasks=1 --wrap "$launcher --task-prolog $WORK/prolog model"
cat output || exit 2
grep -qx found output || exit 1
