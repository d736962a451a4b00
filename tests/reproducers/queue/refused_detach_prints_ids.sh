#!/bin/bash
# A `run --detach` that a full queue refuses must print no job id. CONTROL=1 has it refused for its size instead.
source "$(dirname "$0")/../support/common.sh"
rank_count=16384; [ -n "$CONTROL" ] && rank_count=32768
"$BANYAN" start --tree a.tree --spawn local --hosts a --ppn 1 && "$BANYAN" nodes drain --tree a.tree a || exit 2
submit_jobs() { env -i PATH="$PATH" "$BANYAN" run --tree a.tree --detach --no-wait --output none "$@" true; }
submit_jobs -n 1 >/dev/null || exit 2
submit_jobs --members 16384 -n $rank_count >job_ids.txt 2>errors.txt
exit_status=$?; cat errors.txt
[ -n "$CONTROL" ] || { [ $exit_status = 125 ] && grep -q 'queue is full' errors.txt; } || exit 2
echo "$(wc -l <job_ids.txt) ids were printed (expected 0)"
[ ! -s job_ids.txt ] || exit 1
