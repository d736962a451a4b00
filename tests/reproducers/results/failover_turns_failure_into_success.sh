#!/bin/bash
# A rank exits with 3 just before the root crashes, and its node reaches the new root late.
# Two pauses of at most 1.5 s hold those intervals open. Expected: `banyan wait` returns 3.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 5 || exit 2
daemon_pids=$("$BANYAN" run --tree a.tree -n 5 --ppn 1 printenv BANYAN_DAEMON_PID) || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["trees"][0]["root_pid"])')
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 sh -c '
  echo $BANYAN_DAEMON_PID > daemon.pid; until [ -e must_fail ]; do sleep 0.01; done; exit 3') || exit 2
sleep 1
other_pids=$(grep -vxFf daemon.pid <<<"$daemon_pids") || exit 2
kill -STOP $other_pids
"$BANYAN" run --tree a.tree --detach -n 1 true >/dev/null 2>&1 &  # its commit precedes that of the failure
sleep 0.2; touch must_fail; sleep 0.3
kill -STOP "$(cat daemon.pid)"
[ "${CONTROL:-0}" = 1 ] || kill -KILL "$root_pid"
kill -CONT $other_pids; sleep 1.5; kill -CONT "$(cat daemon.pid)"
timeout 40 "$BANYAN" wait --tree a.tree "$job_id"; exit_status=$?
wait
echo "the rank exited with 3; banyan wait returned $exit_status"
[ "$exit_status" = 3 ] || exit 1
