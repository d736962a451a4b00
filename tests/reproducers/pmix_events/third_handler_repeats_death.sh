#!/bin/bash
# A client gets each death once. With OpenPMIx 5, rank 0 has a handler for rank 2's death and one without a filter, which
# gets rank 3's death. A later handler for rank 3 makes the server send that death again. CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/pmix_events.sh"
library=${PMIX_LIBRARY:-openmpi5}
build_pmix_steps "$library" pmix_event_steps.c
expect_event_count 2 $([ "$CONTROL" = 1 ] || echo 0/register:death:2) register:death 0/register:1 fence 3/kill \
  1/await_code:death 1/notify:1 0/await_code:1 0/register:death:3 0/create_file:registered 1/await_file:registered
