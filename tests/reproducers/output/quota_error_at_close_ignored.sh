#!/bin/bash
# The --output file exceeds a quota on a file system that, like NFS, reports it at close.
# Expected: status 125 and a message. Needs root and /dev/fuse.
if [ -z "$IN_NAMESPACE" ]; then
  unshare --mount --pid --fork true || exit 2
  IN_NAMESPACE=1 exec unshare --mount --pid --fork --mount-proc --kill-child "$0"
fi
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
mkdir quota && python3 "$SUPPORT/quota_file_system.py" "$PWD/quota" 2>/dev/null || exit 2
seq 100000 | tee quota/log >/dev/null && exit 2  # other programs report the error
[ "${CONTROL:-0}" = 1 ] && line_count=1000 || line_count=100000
"$BANYAN" run -n 2 --output quota/log seq $line_count; exit_status=$?
file_size=$(stat -c %s quota/log); expected_size=$((2 * $(seq $line_count | wc -c)))
umount quota
echo "banyan run: status $exit_status; the file has $file_size of $expected_size bytes"
[ "$exit_status" != 0 ] || [ "$file_size" = "$expected_size" ] || exit 1
