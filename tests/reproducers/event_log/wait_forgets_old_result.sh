#!/bin/bash
# `wait` must return the status of a successful job, although 33,000 results and two log rotations have followed.
# CONTROL=1 lets 3,000 results follow.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 true) || exit 2
"$BANYAN" run --tree a.tree -n 1 true || exit 2  # starts once the first job has freed the slot
member_count=$((${CONTROL:-0} ? 1000 : 11000))
# The root refuses each member at once, because it exceeds the slot.
for _ in 1 2 3; do
  "$BANYAN" run --tree a.tree --detach --output none --members $member_count --ppn 2 -n $((2 * member_count)) true 2>errors
done | wc -l | grep -qx $((3 * member_count)) || { cat errors; exit 2; }
"$BANYAN" run --tree a.tree --detach -n 1 true >/dev/null || exit 2  # results expire at a submission
"$BANYAN" wait --tree a.tree "$job_id"; exit_status=$?
echo "wait for the successful job: status $exit_status (expected 0)"
[ $exit_status = 0 ] || exit 1
