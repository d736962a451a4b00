#!/bin/bash
# `run --detach --members 180 | head -1` prints an id, but no job is queued: the ids now take two writes, and the second gets
# SIGPIPE before the submission. Both commands share one CPU, so that `head` runs between the writes. CONTROL=1 reads all ids.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts n0 --ppn 1 && "$BANYAN" nodes drain --tree a.tree n0 || exit 2
reader=(head -1); [ "$CONTROL" = 1 ] && reader=(sed -n 1p)
taskset -pc "$(taskset -pc $$ | sed 's/.*: \([0-9]*\).*/\1/')" $$ >/dev/null || exit 2
unknown_count=0
for _ in {1..80}; do
  job_id=$(nice -n 19 "$BANYAN" run --tree a.tree --detach --no-wait --members 180 -n 180 true 2>/dev/null | "${reader[@]}")
  [ -n "$job_id" ] || exit 2
  "$BANYAN" jobs --tree a.tree >jobs || exit 2
  grep -qF "$job_id" jobs || ((++unknown_count))
done
echo "$unknown_count of 80 printed ids are unknown to the tree; expected 0"
[ $unknown_count = 0 ] || exit 1
