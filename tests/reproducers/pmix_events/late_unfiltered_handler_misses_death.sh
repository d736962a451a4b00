#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# A handler that is registered later gets every death. With OpenPMIx 5, one without directives misses the earlier deaths that
# the filter of an existing handler rejected. CONTROL=1 omits that handler.
. "$(dirname "$0")/../support/pmix_events.sh"
library=openmpi5
build_pmix_steps $library pmix_event_steps.c
expect_event_count 2 $([ "$CONTROL" = 1 ] || echo 0/register:death:2) 0/register:1 1/register:death fence 3/kill \
  1/await_code:death 1/notify:1 0/await_code:1 0/register:death 0/create_file:registered 1/await_file:registered
