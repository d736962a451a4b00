#!/bin/bash
# As under srun, the site's TaskProlog and then the user's must run for each rank of srun.banyan.
# CONTROL=1 uses srun.
. "$(dirname "$0")/../support/hosts.sh"
printf '%s\n' '#!/bin/sh' 'echo "export TASK_DIRECTORY=task$SLURM_PROCID"' >site_prolog
printf '%s\n' '#!/bin/sh' 'echo "export LOG=$TASK_DIRECTORY/log"' >user_prolog
chmod +x site_prolog user_prolog
create_hosts 2; start_slurm "TaskProlog=$WORK/site_prolog"
launcher=$PREFIX/bin/srun.banyan; [ "$CONTROL" = 1 ] && launcher=srun
SLURM_TASK_PROLOG=$WORK/user_prolog timeout 30 salloc --quiet -N2 --ntasks-per-node=2 "$launcher" printenv LOG >paths
actual=$(sort paths | xargs); echo "$actual"
[ "$actual" = "task0/log task1/log task2/log task3/log" ]
