#!/bin/bash
# `--error /dev/stdout | reader` must give whole lines, as `2>&1 | reader` does.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && options=() || options=(--error /dev/stdout)
"$BANYAN" run -n 4 "${options[@]}" sh -c 'seq -f "stdout line %.0f" 200000 & seq -f "stderr line %.0f" 200000 >&2; wait' 2>&1 |
  { sleep 0.5; cat; } > output.txt
split_count=$(grep -cvE '^std(out|err) line [0-9]+$' output.txt)
grep -vE -m 3 '^std(out|err) line [0-9]+$' output.txt
echo "$split_count of $(wc -l < output.txt) lines are split"
[ "$split_count" = 0 ] || exit 1
