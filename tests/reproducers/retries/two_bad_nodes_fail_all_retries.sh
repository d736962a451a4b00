#!/bin/bash
# A bad node normally costs one member, and --retries must not make that worse. On 2 of 16 nodes every rank fails at once.
# CONTROL=1 omits --retries, and 2 of the 64 members fail.
source "$(dirname "$0")/../support/common.sh"
retry_count=1; [ -n "$CONTROL" ] && retry_count=0
"$BANYAN" start --tree a.tree --spawn local --hosts 'n[00-15]' --ppn 1 || exit 2
"$BANYAN" run --tree a.tree sh -c '[ $BANYAN_RANK -lt 14 ] || touch bad.$BANYAN_DAEMON_PID' </dev/null || exit 2
job_ids=$("$BANYAN" run --tree a.tree --detach --no-wait --output none --retries $retry_count --members 64 -n 64 \
  sh -c '[ ! -e bad.$BANYAN_DAEMON_PID ] || exit 1; touch started.{member}; until [ -e released ]; do sleep 0.1; done') || exit 2
# The members on healthy nodes outlast the failures, as a real model does.
are_bad_nodes_idle() {
  [ "$(find . -name 'started.*' | wc -l)" = 14 ] &&
    [ "$("$BANYAN" jobs --tree a.tree | grep -cE ' (preparing|starting|running|ending) ')" = 14 ]
}
for _ in 1 2 3; do wait_until are_bad_nodes_idle; done
touch released
failure_count=$(xargs timeout 15 "$BANYAN" wait --tree a.tree <<<"$job_ids" 2>&1 | grep -c 'exited with')
echo "with --retries $retry_count, $failure_count of 64 members failed; $(grep -c node_drained a.tree.log) nodes were drained"
[ "$failure_count" -le 8 ] || exit 1
