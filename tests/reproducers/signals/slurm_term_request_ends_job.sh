#!/bin/bash
# `scancel --signal=TERM` ends the daemons after 7 s, so a longer checkpoint is lost and the job reports its nodes as lost.
SIGNAL=TERM CHECKPOINT_S=9 exec "$(dirname "$0")/slurm_signal_kills_daemons.sh"
