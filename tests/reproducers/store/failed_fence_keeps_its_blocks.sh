#!/bin/bash
# Known issue: see docs/known-issues.md.
# A fence moves 3 MiB to node 0 and then fails for a death. Rank 0 puts 8 MiB of its limit of 10 MiB.
# Expected: its next fence, which does not need the 3 MiB, succeeds. With CONTROL=1 they are 2 MiB, which fit the headroom.
. "$(dirname "$0")/../support/common.sh"
compile_program put_after_failed_fence
value_kib=3072; [ "$CONTROL" = 1 ] && value_kib=2048
"$BANYAN" run --time-limit 60 --local-nodes 3 --ppn 1 --on-failure continue --store-limit 10MiB ./put_after_failed_fence $value_kib >output
grep 'second fence: limit exceeded' output && exit 1
grep -q 'second fence: success' output || exit 2
