#!/bin/bash
# After `banyan kill`, a job must end within 15 s although its output file's file system stalls, also under a new root.
# CONTROL=1 omits the root's crash.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid":\K\d+') || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 --output 'disk/log.%t' sh -c 'echo $$ >rank.pid
  until [ -e released ]; do sleep 0.02; done; echo line; touch written; exec sleep 1000') || exit 2
wait_until test -s rank.pid
fsfreeze --freeze disk && touch released || exit 2
wait_until test -e written
timeout 60 "$BANYAN" kill --tree a.tree "$job_id" & kill_pid=$!
wait_until has_exited "$(cat rank.pid)"
kill $kill_pid; wait $kill_pid  # a running command would repeat its request to the new root
[ -n "$CONTROL" ] || { kill -KILL "$root_pid"; wait_until grep -q root_recovered a.tree.log; }
# With the bug, the job waits for as long as the stall lasts.
timeout "${TIMEOUT_S:-22}" "$BANYAN" wait --tree a.tree "$job_id"; status=$?
"$BANYAN" jobs --tree a.tree
echo "wait gave status $status after $SECONDS s; expected 143"
case $status in 143) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
