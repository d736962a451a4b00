# Sourced first. Starts Slurm on two hosts. $AS_USER runs a command without root. $TASK_PROLOG is an optional command.
. "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
AS_USER="setpriv --reuid=nobody --regid=nogroup --init-groups"
create_hosts 2
chmod 777 "$WORK"
$AS_USER "$BANYAN" --version >/dev/null || { echo "user nobody cannot execute $BANYAN"; exit 2; }
if [ -n "$TASK_PROLOG" ]; then
  printf '#!/bin/sh\n%s\n' "$TASK_PROLOG" >task_prolog; chmod 755 task_prolog
fi
start_slurm ${TASK_PROLOG:+"TaskProlog=$WORK/task_prolog"}

submit_job() {  # COMMAND; sets JOB_ID, and returns when both ranks have created ready.RANK
  JOB_ID=$($AS_USER timeout 30 sbatch --parsable --nodes=2 --output=output --wrap "$1; echo \$? >status") || exit 2
  wait_until test -e ready.0 -a -e ready.1
}
