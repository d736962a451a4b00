#!/bin/bash
# The root pauses for 2.5 s when the event log has just passed 4 MiB, and its successor rotates the log.
# The replaced root must not rotate it again. CONTROL=1 pauses the root at 2 MiB.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 && "$BANYAN" nodes drain --tree a.tree --node-indexes 0-2 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
python3 - "$root_pid" $((${CONTROL:-0} ? 2 << 20 : 4 << 20)) <<'P' &
import os, signal, sys, time
root_pid, size_threshold = map(int, sys.argv[1:])
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    try:
        if os.path.exists("a.tree.log.1") and os.path.getsize("a.tree.log") > size_threshold:
            time.sleep(0.002)
            os.kill(root_pid, signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(root_pid, signal.SIGCONT)
            sys.exit(0)
    except FileNotFoundError:
        pass
    time.sleep(0.0005)
sys.exit(2)
P
pauser_pid=$!
# The long name fills the log with fewer jobs. All of them stay queued.
"$BANYAN" run --tree a.tree --detach --no-wait --job-name "$(printf '%0900d' 0)" --output /dev/null --members 8500 -n 8500 true >job_ids || exit 2
wait $pauser_pid || exit 2
sleep 1.5
[ "$("$BANYAN" jobs --tree a.tree | grep -c ' queued ')" = 8500 ] || exit 2
missing_count=$("$BANYAN" log --tree a.tree | awk '$2 == "job_submitted" { print $4 }' | sort -u | comm -13 - <(sort job_ids) | wc -l)
echo "$missing_count of 8500 queued jobs have no job_submitted in the log"
[ "$missing_count" = 0 ] || exit 1
