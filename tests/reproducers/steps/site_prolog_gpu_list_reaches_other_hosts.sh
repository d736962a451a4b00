#!/bin/bash
# Slurm has no GRES, and the site's TaskProlog exports each host's GPU list. The batch host's list must not reach the
# other host. CONTROL=1 uses srun.
TASK_PROLOG='echo "export CUDA_VISIBLE_DEVICES=${SLURMD_NODENAME#n}"'
. "$(dirname "$0")/../support/slurm_user.sh"
echo 'echo "$CUDA_VISIBLE_DEVICES" >"value.$(/bin/hostname)"; /bin/touch ready.0 ready.1' >rank.sh
submit_job "$([ "$CONTROL" = 1 ] && echo srun || echo "$BANYAN run") -n 2 /bin/sh rank.sh"
wait_until test -s status
[ "$(cat status)" = 0 ] || exit 2
grep . value.*
[ "$(cat value.* | xargs)" = "1 2" ]
