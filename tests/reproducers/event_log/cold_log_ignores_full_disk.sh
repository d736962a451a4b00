#!/bin/bash
# A cold `run --log` must not return 0 if its log cannot be written. CONTROL=1 does not fill the file system.
[ -n "$IN_NAMESPACE" ] || { unshare --map-root-user --mount true || exit 2; IN_NAMESPACE=1 exec unshare --map-root-user --mount "$0"; }
source "$(dirname "$0")/../support/common.sh"
mkdir disk && mount -t tmpfs -o size=256k tmpfs disk || exit 2
[ -n "$CONTROL" ] || cat /dev/zero >disk/filler 2>/dev/null
"$BANYAN" run --local-nodes 2 -n 2 --log disk/run.log sleep 0.5; exit_status=$?
result_count=$(grep -c job_finished disk/run.log); umount -l disk
echo "run: status $exit_status; the log has $result_count result(s)"
[ "$exit_status $result_count" = "0 1" ] || [ "$exit_status $result_count" = "125 0" ] || exit 1
