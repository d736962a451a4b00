#!/bin/bash
# Of two pending fences over one set, the first succeeds and delivers the only put. The second lacks nothing, but
# fails because a later fence over another set has exceeded the store limit. With CONTROL=1 that fence fits.
. "$(dirname "$0")/../support/common.sh"
compile_program delivered_put_fails_pending_fence
# The second put is between the pending fences, so the later one must not succeed without it.
for put_count in 1 2; do
  timeout 15 "$BANYAN" run --time-limit 10 --local-nodes 3 --ppn 1 --store-limit 4M ./delivered_put_fails_pending_fence $put_count >output 2>&1
  exit_status=$?
  cat output
  grep -q BUG output && exit 1
  [ $exit_status = 0 ] || exit 2
done
