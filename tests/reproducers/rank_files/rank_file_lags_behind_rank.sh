#!/bin/bash
# Known issue: see docs/known-issues.md.
# The release's docs/command-line.md: "With %t, each rank writes its file directly". A wrapper that
# archives its model's log after the model has exited must therefore get all of it.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && REDIRECTION='>log.$BANYAN_RANK'
timeout 60 "$BANYAN" run -n 16 --output 'log.%t' \
  sh -c "seq 100000 $REDIRECTION"'; cp log.$BANYAN_RANK archive.$BANYAN_RANK' </dev/null || exit 2
line_count=$(cat archive.* | wc -l)
echo "exit status 0; the archives have $line_count of 1600000 lines"
[ "$line_count" = 1600000 ] || exit 1
