#!/bin/bash
# In a host file with one line per slot, a host with one line has one slot, also on a resident tree. CONTROL=1 writes b:1.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
printf '%s\n' a a "b${CONTROL:+:1}" >hosts
"$BANYAN" start --tree a.tree --spawn local --hostfile hosts || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --output none --members 20 -n 20 \
  sh -c 'touch started.$BANYAN_MEMBER_INDEX; exec sleep 30' >/dev/null || exit 2
for member_index in 0 1 2; do wait_until test -e started.$member_index; done
queued_count=$("$BANYAN" jobs --tree a.tree | grep -c queued)
echo "$((20 - queued_count)) members run on 3 slots"
[ "$queued_count" -eq 17 ] || exit 1
