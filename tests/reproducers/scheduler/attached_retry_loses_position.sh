#!/bin/bash
# The retries of an attached job with priority 10 must start before queued jobs with priority 0.
# CONTROL=1 submits that job with --detach.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { "$BANYAN" run --tree a.tree --output none -n 1 "$@" 2>/dev/null; }
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
submit_job ${CONTROL:+--detach} --priority 10 --retries 2 sh -c \
  'echo urgent$BANYAN_RETRY_COUNT >>starts; until [ -e release ]; do sleep 0.05; done; [ $BANYAN_RETRY_COUNT = 2 ]' >/dev/null &
wait_until test -s starts
later_jobs=$(for index in 1 2; do submit_job --detach --no-wait sh -c "echo later$index >>starts" || exit 2; done) || exit 2
touch release
"$BANYAN" wait --tree a.tree $later_jobs || exit 2
wait
expected="urgent0 urgent1 urgent2 later1 later2"
echo "starts: $(xargs <starts); expected: $expected"
[ "$(xargs <starts)" = "$expected" ] || exit 1
