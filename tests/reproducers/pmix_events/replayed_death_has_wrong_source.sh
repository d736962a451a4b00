#!/bin/bash
# The source of a death event is the dead rank. With OpenPMIx before 4.2.3, rank 0 has a handler for rank 1's death, and registers
# handlers for ranks 2 and 3 after they have died. Both events have the same source. CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/pmix_events.sh"
library=${PMIX_LIBRARY:-openmpi4}
build_pmix_steps "$library" pmix_event_steps.c
expect_event_count 3 $([ "$CONTROL" = 1 ] || echo 0/register:death:1) 0/register:1 1/register:death fence 2/kill 3/kill \
  1/await:2 1/notify:1 0/await_code:1 0/register:death:2 0/register:death:3 0/create_file:registered 1/await_file:registered
echo "$(cat output), expected 3 sources: ranks 1, 2 and 3"
grep -q sources=3 output
