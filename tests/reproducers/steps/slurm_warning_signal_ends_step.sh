#!/bin/bash
# Slurm's warning signal, as from sbatch --signal=TERM@600, also reaches a step's launcher, which then ends the step.
# CONTROL=1 runs the same model behind the same script, without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2; start_slurm KillWait=3
printf '%s\n' '#!/bin/sh' 'trap : TERM' '"$@"' >member.sh; chmod +x member.sh
if [ "$CONTROL" = 1 ]; then command=./member.sh; else command="--reserve 2 ./member.sh mpiexec.banyan"; fi
job_id=$(sbatch --parsable --output=output --nodes=2 --ntasks-per-node=1 --wrap \
  "banyan run $command python3 '$SUPPORT/checkpointing_model.py' TERM 8; echo \$? >status") || exit 2
wait_until test -e ready.0 -a -e ready.1
scancel --signal=TERM "$job_id"
wait_until test -s status
cat output status
ls checkpoint.0 checkpoint.1 && [ "$(cat status)" = 0 ] || exit 1
