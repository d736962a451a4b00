#!/bin/bash
# Known issue: see docs/known-issues.md.
# 400 pending fences over different sets publish 12 MB of values, and each carries all earlier puts again.
# Expected: a daemon's peak memory below 40 MiB. CONTROL=1 waits for each fence, and needs 22 MiB.
. "$(dirname "$0")/../support/common.sh"
compile_program overlapping_fences_repeat_puts
"$BANYAN" run --time-limit 60 --local-nodes 4 --ppn 8 ./overlapping_fences_repeat_puts >output || exit 2
cat output
[ "$(awk '{print $2}' output)" -lt $((40 << 10)) ]
