#!/bin/bash
# One pair of ranks passes a fence across two jobs. Another pair connects and disconnects. That frees the first
# pair's values at the other job's end, if the readers share a node. CONTROL=1 gives each rank its own node.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
if [ "$CONTROL" = 1 ]; then start_tree --local-nodes 4 --ppn 1; else start_tree --local-nodes 2 --ppn 2; fi
calls="0/commit:key:value 0/fence:0.0,1.0 fence 1/connect:0.1,1.1 1/disconnect:0.1,1.1"
"$BANYAN" run --tree "$TREE" -n 2 --time-limit 60 ./pmix_calls 0/publish:reader lookup:1:writer $calls await:writer_ended 0/get:1.0:key >reader.log 2>&1 &
"$BANYAN" run --tree "$TREE" -n 2 --time-limit 60 ./pmix_calls 0/publish:writer lookup:1:reader $calls >writer.log 2>&1 || fail_setup "$(cat writer.log)"
sleep 1
touch writer_ended
wait $!
grep -q 'fence:0.0,1.0 status=0' reader.log || fail_setup "$(cat reader.log)"
grep 'get:' reader.log
grep -q 'get:1.0:key status=0 value' reader.log
