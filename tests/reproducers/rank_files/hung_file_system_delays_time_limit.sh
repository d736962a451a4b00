#!/bin/bash
# Known issue: see docs/known-issues.md.
# --time-limit must end a run whose %t file is on a file system that no longer answers.
# Needs root and /dev/fuse. CONTROL=1 leaves the file system running.
if [ -z "$IN_NAMESPACE" ]; then
  unshare --mount --pid --fork true || exit 2
  IN_NAMESPACE=1 exec unshare --mount --pid --fork --mount-proc --kill-child "$0"
fi
. "$(dirname "$0")/../support/common.sh"
mkdir rank0 || exit 2
setsid python3 "$SUPPORT/quota_file_system.py" "$PWD/rank0" 2>/dev/null &
server_group_id=$!; wait $server_group_id || exit 2
"$BANYAN" run -n 1 --time-limit 2s --output 'rank%t/log' \
  sh -c 'touch started; until [ -e trigger ]; do sleep 0.05; done; echo line; exec sleep 100' </dev/null &
launcher_pid=$!
wait_until test -e started
[ "$CONTROL" = 1 ] || kill -STOP -- -$server_group_id
touch trigger; SECONDS=0
timeout "${TIMEOUT_S:-12}" tail -s 0.1 --pid $launcher_pid -f /dev/null; wait_status=$?
kill -CONT -- -$server_group_id; wait $launcher_pid; exit_status=$?
umount -l rank0
[ $wait_status = 0 ] || { echo "the launcher still ran after $SECONDS s with --time-limit 2s"; exit 1; }
echo "status $exit_status after $SECONDS s; expected 124"
[ $exit_status = 124 ]
