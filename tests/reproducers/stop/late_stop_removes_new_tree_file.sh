#!/bin/bash
# `stop` must remove only the file of the tree that it has stopped. One `stop` waits for a job's end when it is paused.
# The operator repeats it, and starts a new tree. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --detach -n 1 sh -c 'trap "touch ending; sleep 3; exit" TERM; touch ready; sleep 20 & wait' >/dev/null || exit 2
timeout 10 sh -c 'until [ -e ready ]; do sleep 0.02; done' || exit 2
"$BANYAN" stop --tree a.tree & first_stop_pid=$!
timeout 10 sh -c 'until [ -e ending ]; do sleep 0.02; done' || exit 2
[ -n "$CONTROL" ] || kill -STOP $first_stop_pid || exit 2
"$BANYAN" stop --tree a.tree || exit 2
sleep 0.2
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 && cp -p a.tree copy.tree || exit 2
kill -CONT $first_stop_pid 2>/dev/null
wait $first_stop_pid; echo "the first stop returned $?"
wait
"$BANYAN" run --tree copy.tree -n 1 true </dev/null || exit 2
[ -e a.tree ] || { echo "the new tree runs, but its file is removed"; exit 1; }
