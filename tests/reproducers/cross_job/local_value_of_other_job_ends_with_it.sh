#!/bin/bash
# A value of the scope PMIX_LOCAL is unreadable for a participant of a successful fence across jobs on the same node,
# once its owner's job has ended. CONTROL=1 puts it with PMIX_GLOBAL.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
start_tree --local-nodes 1 --ppn 2
commit=$([ "$CONTROL" = 1 ] && echo commit || echo commit_local)
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./pmix_calls publish:reader lookup:1:writer fence:0.0,1.0 get:1.0:first \
  create:has_read await:writer_ended get:1.0:second >reader.log 2>&1 &
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 ./pmix_calls publish:writer lookup:1:reader $commit:first:value $commit:second:value \
  fence:0.0,1.0 await:has_read >writer.log 2>&1 || fail_setup "$(cat writer.log)"
sleep 1
touch writer_ended
wait $!
grep 'get:' reader.log
grep -q 'get:1.0:first status=0 value' reader.log || fail_setup "$(cat reader.log)"
grep -q 'get:1.0:second status=0 value' reader.log
