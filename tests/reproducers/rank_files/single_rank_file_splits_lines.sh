#!/bin/bash
# One rank prints whole lines to stdout and stderr in turn. Its --output file must have whole lines.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && rank_count=2 || rank_count=1
env -u PYTHONUNBUFFERED "$BANYAN" run -n $rank_count --output output.txt python3 -c '
import sys
for index in range(20000):
    print("stdout", index)
    print("stderr", index, file=sys.stderr)' || exit 2
split_count=$(grep -cvE '^std(out|err) [0-9]+$' output.txt)
grep -vE -m 3 '^std(out|err) [0-9]+$' output.txt
echo "$split_count of $(wc -l < output.txt) lines are split"
[ "$split_count" = 0 ] || exit 1
