#!/bin/bash
# Every attempt must get BANYAN_RETRY_COUNT, also one that is being launched when the root crashes.
# Each member fails twice and then succeeds; the root is killed every 0.3 s. CONTROL=1 kills no root.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 16 --ppn 2 || exit 2
for round in $(seq 10); do
  "$BANYAN" run --tree a.tree --members 200 -n 800 --retries 2 --on-failure continue sh -c \
    'echo "job $BANYAN_JOB_ID rank $BANYAN_RANK: ${BANYAN_RETRY_COUNT-unset}"; [ "$BANYAN_RETRY_COUNT" = 2 ]' \
    </dev/null >output.txt 2>/dev/null & launcher_pid=$!
  while [ -z "$CONTROL" ] && sleep 0.3 && kill -0 $launcher_pid 2>/dev/null; do
    kill -KILL "$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')" || exit 2
    crash_count=$((crash_count + 1))
  done
  wait $launcher_pid; exit_status=$?
  [ -s output.txt ] || exit 2
  grep -q unset output.txt && break
done
job_id=$(awk '/unset/ {print $2; exit}' output.txt)
[ -n "$job_id" ] && grep "$job_id" output.txt | sort
echo "round $round: status $exit_status; $(grep -c unset output.txt) of $(wc -l <output.txt) ranks lacked BANYAN_RETRY_COUNT after ${crash_count:-0} root crashes"
[ -z "$job_id" ] || exit 1
