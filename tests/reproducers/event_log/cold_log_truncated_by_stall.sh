#!/bin/bash
# A cold `run --log` that returns 0 must have written every member's result. The log's file system stalls for 3 s while the
# members end. CONTROL=1 omits the stall. Needs root and a loop device.
[ -n "$IN_NAMESPACE" ] || { unshare --mount true || exit 2; IN_NAMESPACE=1 exec unshare --mount "$0"; }
source "$(dirname "$0")/../support/common.sh"
mkdir disk && truncate -s 8M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk || exit 2
"$BANYAN" run --local-nodes 4 --members 4 -n 4 --log disk/events \
  sh -c 'touch started; until [ -e released ]; do sleep 0.02; done; sleep 0.{member}' </dev/null &
launcher_pid=$!
until [ -e started ]; do ((SECONDS < 20)) || exit 2; sleep 0.02; done
[ -n "$CONTROL" ] || fsfreeze --freeze disk || { kill $launcher_pid; exit 2; }
touch released; sleep 3
[ -n "$CONTROL" ] || fsfreeze --unfreeze disk
wait $launcher_pid; exit_status=$?
sleep 0.5
result_count=$(grep -c job_finished disk/events)
umount disk
echo "status $exit_status; the log has $result_count of 4 results"
[ $exit_status != 0 ] || [ "$result_count" = 4 ] || exit 1
