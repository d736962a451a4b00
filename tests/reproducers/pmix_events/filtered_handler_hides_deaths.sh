#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# A handler without a filter gets every death, also if one with PMIX_EVENT_AFFECTED_PROC was registered first.
# CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/pmix_events.sh"
first_step=0/register:death:2; [ "$CONTROL" = 1 ] && first_step=
for library in ${PMIX_LIBRARIES:-system openmpi5}; do
  build_pmix_steps $library pmix_event_steps.c
  expect_event_count 1 $first_step register:death fence 3/kill 1/await_code:death
done
