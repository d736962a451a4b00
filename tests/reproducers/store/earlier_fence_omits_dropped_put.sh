#!/bin/bash
# A pending fence succeeds without a put that preceded it, if a later fence of the same rank over another set
# exceeds the store limit. Its participants read the replaced value. With CONTROL=1 the later fence fits.
. "$(dirname "$0")/../support/common.sh"
compile_program earlier_fence_omits_dropped_put
timeout 40 "$BANYAN" run --time-limit 30 --local-nodes 3 --ppn 2 --store-limit 4M ./earlier_fence_omits_dropped_put >output 2>&1
exit_status=$?
cat output
grep -q BUG output && exit 1
[ $exit_status = 0 ] || exit 2
