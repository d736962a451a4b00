#!/bin/bash
# `run --detach --no-wait` has returned 0, so all its 4,096 members must run. The reader of its ids pauses, the printed members
# finish, and so do 33,000 other jobs. CONTROL=1 has 22,000 other jobs.
source "$(dirname "$0")/../support/common.sh"
ensemble_count=3; [ -n "$CONTROL" ] && ensemble_count=2
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 8 && "$BANYAN" nodes drain --tree a.tree b || exit 2
submit_jobs() { env -i PATH="$PATH" "$BANYAN" run --tree a.tree --detach --no-wait --output none "$@"; }
wait_until_idle() { until "$BANYAN" status --tree a.tree | grep -q 'no jobs'; do sleep 0.1; done; }
{ submit_jobs --members 4096 -n 4096 sh -c 'echo >>runs.txt'; echo $? >status.txt; } |
  { until [ -e resumed ] || [ ! -e a.tree ]; do sleep 0.1; done; cat >job_ids.txt; } &
until [[ $(grep -cs '' runs.txt) -ge 2048 ]]; do ((SECONDS < 60)) || exit 2; sleep 0.1; done
for _ in $(seq $ensemble_count); do
  wait_until_idle
  submit_jobs --time-limit 1ms --members 11000 -n $((11000 * 16)) true &>/dev/null
done
wait_until_idle
submit_jobs -n 1 true >/dev/null || exit 2
[ ! -e status.txt ] && [ "$(wc -l <runs.txt)" -lt 4096 ] || exit 2
touch resumed; wait
wait_until_idle
echo "status $(cat status.txt), $(wc -l <job_ids.txt) ids, and $(wc -l <runs.txt) members have run"
[ "$(cat status.txt)" != 0 ] || [ "$(wc -l <runs.txt)" = 4096 ] || exit 1
