#!/bin/bash
# `status` must list 6,000 queued members whose program has a path of 3,000 characters, with and without --tree.
# CONTROL=1 uses 300 characters.
source "$(dirname "$0")/../support/common.sh"
path_length=3000; [ -n "$CONTROL" ] && path_length=300
"$BANYAN" start --tree a.tree --spawn local --hosts a --ppn 1 && "$BANYAN" nodes drain --tree a.tree a || exit 2
program=$(printf %${path_length}s bin/true | tr ' ' /)
"$BANYAN" run --tree a.tree --detach --no-wait --output none --members 6000 -n 6000 "$program" >/dev/null || exit 2
timeout 10 "$BANYAN" status --tree a.tree >tree_status.txt; echo "status --tree returned $?"
timeout 10 "$BANYAN" status >local_status.txt; echo "status returned $?: $(head -1 local_status.txt)"
[ "$(cat tree_status.txt local_status.txt | grep -c ' queued ')" = 12000 ] || exit 1
