#!/bin/bash
# Results that `log` has printed must remain while a full disk prevents the rotation. 5,000 jobs are queued, and 8 MiB become
# free eight times. The long --job-name only shortens the test. CONTROL=1 frees the 64 MiB at once.
[ -n "$IN_NAMESPACE" ] || { unshare --mount true || exit 2; IN_NAMESPACE=1 exec unshare --mount "$0"; }
source "$(dirname "$0")/../support/common.sh"
step_count=8; [ -n "$CONTROL" ] && step_count=1
mkdir disk && mount -t tmpfs tmpfs disk && "$BANYAN" start --tree disk/a.tree --spawn local --hosts a,b --ppn 4 || exit 2
ln -s disk/a.tree a.tree && "$BANYAN" nodes drain --tree a.tree b || exit 2
run_jobs() { "$BANYAN" run --tree a.tree --job-name "$(printf %02000d 0)" --output none "$@" true </dev/null &>/dev/null || exit 2; }
set_free_space() { mount -o remount,size=$(($(du -sm disk | cut -f1) + $1))m disk || exit 2; }
list_results() { "$BANYAN" log --tree a.tree | awk '$2 == "job_finished" {print $4}' | sort -u; }
run_jobs --detach --no-wait --members 5000 -n 40000
inode_number=$(stat -c %i disk/a.tree.log.1) || exit 2
while [ "$(stat -c %i disk/a.tree.log.1)" = "$inode_number" ] && ((SECONDS < 60)); do run_jobs --members 100 -n 100; done
list_results >expiring_results.txt
set_free_space 6
for _ in {1..10}; do run_jobs --members 100 -n 100; done
list_results | comm -23 - expiring_results.txt >results.txt
duplicate_count=0
for _ in $(seq $step_count); do
  set_free_space $((64 / step_count)); run_jobs -n 1
  ((duplicate_count += $(LC_ALL=C sort disk/a.tree.log | uniq -d | wc -l)))
done
missing_count=$(list_results | comm -13 - results.txt | wc -l)
echo "the log files have $(du -sm disk | cut -f1) MiB; log lacks $missing_count of $(wc -l <results.txt) earlier results; $duplicate_count duplicates"
"$BANYAN" stop --tree a.tree; umount --lazy disk
[ "$missing_count $duplicate_count" = "0 0" ] || exit 1
