#!/bin/bash
# With a full store, a put returns BANYAN_OK, and the rank's get of its own key returns BANYAN_OK
# with the replaced value, before any call has reported the limit.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_own_put
store_limit=4M; [ "$CONTROL" = 1 ] && store_limit=64M
timeout 30 "$BANYAN" run -n 1 --store-limit $store_limit ./fence_own_put >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2
