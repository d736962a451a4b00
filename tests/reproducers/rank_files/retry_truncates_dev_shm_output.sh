#!/bin/bash
# The output file of a job with --retries is below /dev/shm. Expected: both attempts' lines are kept.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && parent_directory=/tmp || parent_directory=/dev/shm
output_directory=$(mktemp -d -p "$parent_directory") || exit 2
"$BANYAN" run -n 1 --retries 1 --output "$output_directory/log.%t" \
  sh -c 'echo "attempt $BANYAN_RETRY_COUNT"; [ "$BANYAN_RETRY_COUNT" = 1 ]'; exit_status=$?
lines=$(cd "$output_directory" && grep -H . -- *); rm -rf "$output_directory"
echo "status $exit_status; files:" $lines
[ "$exit_status" = 0 ] || exit 2
[[ $lines == *"attempt 0"* && $lines == *"attempt 1"* ]] || exit 1
