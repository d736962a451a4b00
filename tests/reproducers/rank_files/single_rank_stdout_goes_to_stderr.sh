#!/bin/bash
# A rank's stdout arrives. With `>log 2>>log`, the launcher's stdout and stderr have separate file
# offsets. Expected: log has all lines in order, because nothing writes to stderr.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && RANK_COUNT=2
{
  echo "before the job"
  timeout 20 "$BANYAN" run -n "${RANK_COUNT:-1}" sh -c '[ "$BANYAN_RANK" != 0 ] || echo "result 42"' || exit 2
  echo "after the job"
} </dev/null >log 2>>log
cat log
[ "$(cat log)" = $'before the job\nresult 42\nafter the job' ] || exit 1
