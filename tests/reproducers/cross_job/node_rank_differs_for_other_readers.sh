#!/bin/bash
# PMIX_NODE_RANK of a rank that shares its node with another job is wrong for every reader but that node's own job.
# CONTROL=1 gives each job its own node.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
if [ "$CONTROL" = 1 ]; then start_tree --local-nodes 2 --ppn 1; else start_tree --local-nodes 1 --ppn 2; fi
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./pmix_calls publish:first create:ready lookup:1:second get:1.0:pmix.nrank fence:0.0,1.0 >first.log 2>&1 &
wait_for_file ready
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./pmix_calls publish:second lookup:1:first get:0.0:pmix.nrank fence:0.0,1.0 >second.log 2>&1
wait $!
own_value=$(sed -n 's/.*pmix.nrank status=0 //p' second.log)
other_value=$(sed -n 's/.*pmix.nrank status=0 //p' first.log)
[ -n "$own_value" ] || fail_setup "$(cat second.log)"
echo "the second job's node rank is $own_value for itself, and ${other_value:-absent} for the first job"
[ -z "$other_value" ] || [ "$own_value" = "$other_value" ]
