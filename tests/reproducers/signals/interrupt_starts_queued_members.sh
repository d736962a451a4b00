#!/bin/bash
# 8 of 8,000 members run when their launcher receives SIGTERM. No queued member may take a slot that this frees.
# A frozen node pauses the submission, so that the root has time to start one.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-4]' --ppn 8 || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree --exclude 'n[0-3]' -n 1 printenv BANYAN_DAEMON_PID </dev/null)
[ -n "$daemon_pid" ] && touch started && kill -STOP "$daemon_pid" || exit 2
"$BANYAN" run --tree a.tree --exclude 'n[1-4]' --members 8000 -n 8000 sh -c 'echo >>started; exec sleep 100' </dev/null 2>/dev/null &
launcher_pid=$!
timeout 60 sh -c 'until [ "$(wc -l <started)" = 8 ]; do sleep 0.02; done' || exit 2
kill -TERM $launcher_pid || exit 2
wait $launcher_pid; launcher_status=$?
started_count=$("$BANYAN" log --tree a.tree | grep -c 'job_started .* sh (member')
echo "the launcher returned $launcher_status, and $started_count members have started"
[ $launcher_status = 143 ] && [ "$started_count" = 8 ] || exit 1
