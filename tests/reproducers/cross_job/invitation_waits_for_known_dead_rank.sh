#!/bin/bash
# With banyan's PMIx client, PMIx_Group_invite never returns if an invitee has died and the program's own
# handler has already had that death. PMIX_TIMEOUT is ignored. CONTROL=1 has no death handler.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_handlers
"$BANYAN" run -n 3 --on-failure tolerate --time-limit 25 ./pmix_handlers invitation $([ "$CONTROL" = 1 ] && echo control) >output 2>&1
cat output
grep -q inviting output || fail_setup "rank 0 has not reached the invitation"
grep -q 'the invitation returned' output
