#!/bin/bash
# A rerun removes the .retryN files of the earlier run's ranks, but not those of its children. CONTROL=1 has no child.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program spawn_command
spawn=$([ "$CONTROL" = 1 ] || echo ./spawn_command 1)
"$BANYAN" run -n 1 --retries 1 --output 'out.%t' sh -c "$spawn echo old; exit \$((1 - BANYAN_RETRY_COUNT))" || fail_setup "the first run failed"
grep -q old out.*retry1* || fail_setup "the retry has no output"
"$BANYAN" run -n 1 --retries 1 --output 'out.%t' $spawn echo new || fail_setup "the second run failed"
! grep -H old out.*
