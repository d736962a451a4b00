#!/bin/bash
# `kill --signal USR1` must reach the ranks, or give 125 if the job is not running. A FIFO as the output file keeps
# the job in `preparing`, as a slow file system would. CONTROL=1 signals the job once it runs.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 && mkfifo output || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 1 --output output sleep 3) || exit 2
[ -n "$CONTROL" ] && { cat output & }
sleep 1; "$BANYAN" kill --tree a.tree --signal USR1 "$job_id"; kill_status=$?
[ -n "$CONTROL" ] || cat output
"$BANYAN" wait --tree a.tree "$job_id"; job_status=$?
echo "kill gave $kill_status; the job, which SIGUSR1 would end with 138, has status $job_status"
[ $kill_status != 0 ] || [ $job_status != 0 ] || exit 1
