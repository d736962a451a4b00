#!/bin/bash
# A run that a full queue refuses must leave its --output file unchanged. CONTROL=1 has it refused for its size instead.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
rank_count=1; [ -n "$CONTROL" ] && rank_count=2
"$BANYAN" start --tree a.tree --spawn local --hosts a --ppn 1 && "$BANYAN" nodes drain --tree a.tree a || exit 2
env -i PATH="$PATH" "$BANYAN" run --tree a.tree --detach --no-wait --output none --members 16384 -n 16384 true >/dev/null || exit 2
echo previous | tee attached.txt >detached.txt
"$BANYAN" run --tree a.tree --time-limit 10 -n $rank_count --output attached.txt true && exit 2
"$BANYAN" run --tree a.tree --detach --no-wait -n $rank_count --output detached.txt true && exit 2
wc -c attached.txt detached.txt
[ -s attached.txt ] && [ -s detached.txt ] || exit 1
