#!/bin/bash
# A PMIx_Get of another job's rank never returns if that rank had exited normally and its node is then lost.
# CONTROL=1 loses no node.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
start_tree --local-nodes 3 --ppn 2
"$BANYAN" run --tree "$TREE" -n 2 --ppn 1 --on-failure tolerate --time-limit 100 \
  sh -c '[ $PMIX_RANK = 1 ] && echo $PPID >daemon_pid; exec "$@"' sh \
  ./pmix_calls 0/publish:forecast 1/commit:key:value fence 1/finalize create:ready await:test_ended >forecast.log 2>&1 &
wait_for_file ready
sleep 2
daemon_pid=$(cat daemon_pid)
[ -n "$daemon_pid" ] || fail_setup "rank 1 has not recorded its daemon"
[ "$CONTROL" = 1 ] || kill -KILL "$daemon_pid"
sleep 2
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 25 ./pmix_calls lookup:1:forecast get:1.1:key >reader.log 2>&1
status=$?
cat reader.log
grep -q 'lookup:1:forecast status=0' reader.log || fail_setup "the lookup failed"
echo "the reader's exit status is $status"
grep -q 'get:1.1:key status' reader.log
