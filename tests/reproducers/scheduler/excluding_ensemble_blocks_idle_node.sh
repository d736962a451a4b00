#!/bin/bash
# An ensemble with --retries excludes host b, and two of its members wait for host a. A later job must use the idle host b,
# but waits for the ensemble. CONTROL=1 omits --retries.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
"$BANYAN" start "${tree[@]}" --spawn local --hosts a,b --ppn 1 || exit 2
[ "$CONTROL" = 1 ] || retries=(--retries 1)
"$BANYAN" run "${tree[@]}" --detach --no-wait --output none --members 3 -n 3 --exclude b "${retries[@]}" sleep 60 >/dev/null || exit 2
"$BANYAN" run "${tree[@]}" --time-limit 5s -n 1 true </dev/null; exit_status=$?
"$BANYAN" status "${tree[@]}" | grep slots
echo "the later job: status $exit_status; expected 0"
[ $exit_status = 0 ]
