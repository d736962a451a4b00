#!/bin/bash
# The --output file of an attached job is on a full disk. `run` and its report give 125, but the tree records a success, so `wait`,
# `jobs` and the event log give 0 for a job whose whole output is lost. CONTROL=1 does not fill the disk.
[ -n "$IN_MOUNT_NAMESPACE" ] || IN_MOUNT_NAMESPACE=1 exec unshare --mount bash "$0"
source "$(dirname "$0")/../support/common.sh"
timeout 15 "$BANYAN" start --tree a.tree --local-nodes 2 || exit 2
mkdir disk && mount -t tmpfs -o size=4k tmpfs disk || exit 2
[ -n "$CONTROL" ] || head -c 4096 /dev/zero >disk/filler
mismatch_count=0
for _ in $(seq 20); do
  timeout 15 "$BANYAN" run --tree a.tree --log events --output disk/output -n 1 echo result </dev/null 2>/dev/null
  run_status=$?
  job_id=$(sed -n 's/.*"job_finished","job_id":"\([0-9]*\)".*/\1/p' events)
  [ -n "$job_id" ] || exit 2
  timeout 15 "$BANYAN" wait --tree a.tree "$job_id" 2>/dev/null
  [ $? = "$run_status" ] || mismatch_count=$((mismatch_count + 1))
done
umount disk
timeout 15 "$BANYAN" jobs --tree a.tree | tail -3
echo "the last run gave $run_status; run and wait disagree for $mismatch_count of 20 jobs, expected 0"
[ "$mismatch_count" = 0 ]
