#!/bin/bash
# With banyan's PMIx client, a death handler for one connected job consumes the deaths of all others, so a
# later handler for one of those never gets its event. CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_handlers
"$BANYAN" run -n 1 --on-failure tolerate --time-limit 90 ./pmix_handlers siblings $([ "$CONTROL" = 1 ] && echo control) >output 2>&1
cat output
grep -q 'registered for child 2' output || fail_setup "the second handler was not registered"
grep -q 'rank 0 has a death event' output
