#!/bin/bash
# A put between banyan_ifence and its outcome reduces the space that the node reserves for the table.
# The default fence succeeds although the table does not fit, and a later banyan_get never returns.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_reservation
late_kib=3000; [ "$CONTROL" = 1 ] && late_kib=0
for policy in auto abort; do  # only the second streams
  timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --store-limit 10M --on-failure $policy \
    ./fence_reservation 128 $late_kib >output 2>&1
  cat output
  grep -q BUG output && exit 1
  grep -q completed output || exit 2
done
