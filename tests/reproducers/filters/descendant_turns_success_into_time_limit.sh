#!/bin/bash
# The only rank exits with 0 at once, and the time limit expires during the wait for a descendant.
# CONTROL=1 omits the filter's delay.
source "$(dirname "$0")/../support/common.sh"
delay_s=3.2; [ "$CONTROL" = 1 ] && delay_s=0
output=$("$BANYAN" run -n 1 --time-limit 3s bash -c 'exec > >(sleep $0; cat); echo result' $delay_s </dev/null); status=$?
echo "status $status, output '$output'; expected 0, 'result'"
case $status:$output in 0:result) exit 0 ;; 0:* | 124:*) exit 1 ;; *) exit 2 ;; esac
