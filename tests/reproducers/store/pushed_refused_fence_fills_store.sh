#!/bin/bash
# Contributions of up to 64 KiB are pushed before the limit is checked, and may take all free space. After such a
# fence is refused, a table of a quarter of the limit fails too. With CONTROL=1 the refused contributions are larger.
. "$(dirname "$0")/../support/common.sh"
compile_program pushed_refused_fence
timeout 15 "$BANYAN" run --time-limit 10 --local-nodes 32 --ppn 1 --store-limit 2M \
  ./pushed_refused_fence "$([ "$CONTROL" = 1 ] && echo 70 || echo 60)" >output || exit 2
cat output
grep -q 'first: limit exceeded' output || exit 2
grep -q 'second: success' output
