#!/bin/bash
# `sbatch --signal=INT@120` and `scancel --signal=INT` ask the ranks for a checkpoint. The signal kills the daemons, so the ranks'
# handlers do not finish and the job reports all nodes as lost. SIGNAL may also be HUP, QUIT, ALRM or XCPU, or TERM with
# CHECKPOINT_S=9. CONTROL=1 sends USR1. LAUNCHER=srun shows the expected behaviour.
. "$(dirname "$0")/slurm_user.sh"
signal_name=${SIGNAL:-INT}; [ "$CONTROL" = 1 ] && signal_name=USR1
cat >rank.py <<END
import os, pathlib, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIG$signal_name])
pathlib.Path("ready." + os.environ["SLURM_PROCID"]).touch()
signal.sigwait([signal.SIG$signal_name])
time.sleep(${CHECKPOINT_S:-2})  # the duration of the checkpoint
pathlib.Path("checkpoint." + os.environ["SLURM_PROCID"]).touch()
END
submit_job "${LAUNCHER:-$B run} -n 2 /usr/bin/python3 rank.py"
$AS_USER timeout 30 scancel --signal="$signal_name" "$JOB_ID" || exit 2
wait_until test -s status
cat output; echo "exit status $(cat status), expected 0"
[ "$(cat status)" = 0 ] && [ -e checkpoint.0 ] && [ -e checkpoint.1 ]
