#!/bin/bash
# `sbatch --signal=INT@120` and `scancel --signal=INT` ask the ranks for a checkpoint. The daemons get the signal too, and must
# survive it. SIGNAL is a list of names. CONTROL=1 sends USR1. LAUNCHER=srun shows the expected behaviour.
. "$(dirname "$0")/../support/slurm_user.sh"
signal_names=${SIGNAL:-INT HUP QUIT ALRM XCPU RTMIN}; [ "$CONTROL" = 1 ] && signal_names=USR1
signal_numbers=$(kill -l $signal_names | xargs)
cat >rank.py <<END
import os, pathlib, signal, time
signal_numbers = [${signal_numbers// /, }]
assert all(signal.getsignal(number) != signal.SIG_IGN for number in signal_numbers)
signal.pthread_sigmask(signal.SIG_BLOCK, signal_numbers)
pathlib.Path("ready." + os.environ["SLURM_PROCID"]).touch()
for number in signal_numbers:
    signal.sigwait([number])
time.sleep(${CHECKPOINT_S:-1})  # the duration of the checkpoint
pathlib.Path("checkpoint." + os.environ["SLURM_PROCID"]).touch()
END
submit_job "${LAUNCHER:-$BANYAN run} -n 2 /usr/bin/python3 rank.py"
for number in $signal_numbers; do
  $AS_USER timeout 30 scancel --signal="$number" "$JOB_ID" || break
done
wait_until test -s status
cat output; echo "exit status $(cat status), expected 0"
[ "$(cat status)" = 0 ] && [ -e checkpoint.0 ] && [ -e checkpoint.1 ]
