#!/bin/bash
# Every job whose result a client has received must have a job_finished event, also across root crashes.
# The root is killed every 0.3 s. CONTROL=1 kills no root.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 || exit 2
"$BANYAN" run --tree a.tree --members 5000 -n 5000 true </dev/null 2>/dev/null & launcher_pid=$!
while [ -z "$CONTROL" ] && sleep 0.3 && kill -0 $launcher_pid 2>/dev/null; do
  kill -KILL "$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')" || exit 2
  crash_count=$((crash_count + 1))
done
wait $launcher_pid || exit 2
"$BANYAN" stop --tree a.tree
logged_count=$("$BANYAN" log --tree a.tree | awk '$2 == "job_finished" {print $4}' | sort -u | wc -l)
echo "5000 members succeeded; the log has the end of $logged_count after ${crash_count:-0} root crashes"
[ "$logged_count" = 5000 ] || exit 1
