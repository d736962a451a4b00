#!/bin/bash
# A node is lost while its rank is inside a line, and the job is retried with -l.
# Expected: the retry's first line is a line of its own.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 || exit 2
"$BANYAN" run --tree a.tree -n 1 -l --retries 1 sh -c '
  [ "$BANYAN_RETRY_COUNT" = 1 ] && exec echo 200
  printf 1; sleep 0.5
  [ "${CONTROL:-0}" = 1 ] || { kill -KILL "$BANYAN_DAEMON_PID"; sleep 5; }
  exit 1' >output.txt || exit 2
echo "output: $(paste -sd '|' output.txt); expected '0: 1|0: 200'"
grep -qx '0: 200' output.txt || exit 1
