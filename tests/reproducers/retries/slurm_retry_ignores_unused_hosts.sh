#!/bin/bash
# Known issue: see docs/known-issues.md.
# In a Slurm job, a cold retry must use a host that had no rank. CONTROL=1 sets SLURM_OVERLAP.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
export SLURM_JOB_ID=7 SLURM_JOB_NODELIST=a,b,c SLURM_TASKS_PER_NODE='1(x3)'
[ "$CONTROL" = 1 ] && export SLURM_OVERLAP=1
"$BANYAN" run --spawn local -n 1 --retries 2 --log events false && exit 2
[ "$(grep job_started events | grep -c '"hosts":"a"')" -eq 1 ] || exit 1
