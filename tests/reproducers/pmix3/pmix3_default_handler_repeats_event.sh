#!/bin/bash
# Known issue: see docs/known-issues.md.
# With libpmix 3.2, rank 0 sends an event, and registers a default handler and then one for the event's code.
# The two run three times. CONTROL=1 uses the system's libpmix.
. "$(dirname "$0")/../support/mpi.sh"
library=openmpi4; [ "$CONTROL" = 1 ] && library=system
build_pmix_steps $library pmix_event_steps.c
"$BANYAN" run --time-limit 30 -n 2 ./pmix_steps 0/notify:1 fence 0/register 0/register:1 0/await:2 sleep:0.3 fence 0/count >output || exit 2
cat output
grep -qw 'events=[12]' output
