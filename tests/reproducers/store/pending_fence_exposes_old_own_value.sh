#!/bin/bash
# After a refused put, a rank's get of its own key returns BANYAN_OK with the replaced value between banyan_ifence
# and banyan_wait_fence, before any call has reported the limit. CONTROL=1 omits banyan_ifence.
. "$(dirname "$0")/../support/common.sh"
compile_program pending_fence_exposes_old_own_value
"$BANYAN" run --time-limit 30 -n 2 --store-limit 4M ./pending_fence_exposes_old_own_value >output 2>&1
exit_status=$?
cat output
grep -q BUG output && exit 1
[ $exit_status = 0 ] || exit 2
