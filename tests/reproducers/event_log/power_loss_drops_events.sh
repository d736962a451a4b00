#!/bin/bash
# The results that an attached `run`, `kill` and `stop` have confirmed must outlive a power loss of the host. A copy of the block
# device's content stands for the disk after the power loss. CONTROL=1 syncs the file system before each copy.
source "$(dirname "$0")/../support/disk.sh"
exec </dev/null
check_result_count() {
  [ -z "$CONTROL" ] || sync --file-system disk
  cp disk.img recovered.img && mount -o loop recovered.img recovered || exit 2
  result_count=$(grep -c job_finished recovered/a.tree.log)
  umount recovered
  echo "after $1, the recovered log has $result_count of $2 results"
  [ "$result_count" = "$2" ] || grep -q 'not synced' errors || exit 1
}
mkdir recovered && "$BANYAN" start --tree disk/a.tree --local-nodes 2 --ppn 1 || exit 2
job_ids=($("$BANYAN" run --tree disk/a.tree --detach --output none --members 2 -n 2 sleep 60)) || exit 2
"$BANYAN" kill --tree disk/a.tree "${job_ids[0]}" 2>errors || exit 2
check_result_count kill 1
"$BANYAN" run --tree disk/a.tree -n 1 true 2>errors || exit 2
check_result_count run 2
"$BANYAN" stop --tree disk/a.tree 2>errors || exit 2
check_result_count stop 3
