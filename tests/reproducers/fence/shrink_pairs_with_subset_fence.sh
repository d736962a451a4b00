#!/bin/bash
# After a death, banyan_shrink over all ranks is paired with the program's own fence over the surviving ranks.
# Both return BANYAN_ERR_INVALID_ARGUMENT, although that fence has no dead participant. With CONTROL=1 no rank dies.
. "$(dirname "$0")/../support/common.sh"
compile_program shrink_pairs_with_subset_fence
timeout 30 "$BANYAN" run --time-limit 20 --local-nodes 3 --ppn 1 ./shrink_pairs_with_subset_fence >output 2>&1
cat output
grep -q BUG output && exit 1
[ "$(grep -c 'subset fence: success' output)" = 2 ] || exit 2
