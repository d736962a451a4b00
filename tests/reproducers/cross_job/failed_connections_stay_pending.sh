#!/bin/bash
# A failed fence across jobs leaves its entry in the caller's job if another member has failed without entering.
# After 1,024 such calls, all of which have returned, the job is ended. CONTROL=1 lets both ranks enter.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program failed_connections
"$BANYAN" run -n 2 --on-failure tolerate --time-limit 160 ./failed_connections 1300 \
  $([ "$CONTROL" = 1 ] && echo early || echo late) >output 2>&1
status=$?
grep -v 'continued without\|no rank has survived' output | tail -n 3
echo "exit status $status"
grep -q 'pending fences' output && exit 1
[ $status = 0 ] || exit 2
