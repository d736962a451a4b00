#!/bin/bash
# Host a's node dies, and `nodes add` replaces it. A job fails there, and its retry is queued at a resume on the same
# hosts. The retry returns to host a although b is free. CONTROL=1 omits the replacement.
. "$(dirname "$0")/../support/common.sh"
export BANYAN TREE=$WORK/a.tree
start_tree() { "$BANYAN" start --tree "$TREE" --spawn local --hosts a,b,c --ppn 1 "$@" || exit 2; }
has_event() { "$BANYAN" log --tree "$TREE" | grep -q "$1"; }
start_tree
"$BANYAN" nodes drain --tree "$TREE" b,c || exit 2
if [ "$CONTROL" != 1 ]; then
  daemon_pid=$("$BANYAN" run --tree "$TREE" -n 1 printenv BANYAN_DAEMON_PID </dev/null) && kill -KILL "$daemon_pid" || exit 2
  wait_until has_event node_dead
  "$BANYAN" nodes add --tree "$TREE" a || exit 2
fi
job_id=$("$BANYAN" run --tree "$TREE" --detach --output none -n 1 --retries 1 sh -c \
  '[ $BANYAN_RETRY_COUNT = 1 ] || { "$BANYAN" nodes drain --tree "$TREE" a; exit 1; }') || exit 2
wait_until has_event job_retried
"$BANYAN" stop --tree "$TREE" --keep-queue || exit 2
start_tree --resume
"$BANYAN" wait --tree "$TREE" "$job_id" || exit 2
hosts=$("$BANYAN" log --tree "$TREE" | awk -v id="$job_id" '$2 == "job_started" && $4 == id { printf "%s ", $5 }')
echo "the attempts ran on: $hosts; expected two different hosts"
[ "$hosts" != "a a " ]
