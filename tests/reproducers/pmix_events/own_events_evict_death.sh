#!/bin/bash
# A handler that is registered later gets every death. With OpenPMIx before 4.2.3, rank 0 has a handler for rank 2's death,
# and sends 600 events before and after rank 3 dies. Its new handler for rank 3 never runs. CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/pmix_events.sh"
library=${PMIX_LIBRARY:-openmpi4}
build_pmix_steps "$library" pmix_event_steps.c
# The timestamps in the client's cache have a resolution of 1 s.
(wait_until test -e notified; sleep 1.1; touch delayed) &
notify_steps=$(yes 0/notify:5 | head -n "${EVENT_COUNT:-600}")
expect_event_count 2 $([ "$CONTROL" = 1 ] || echo 0/register:death:2) 0/register:1 1/register:death $notify_steps fence 3/kill \
  1/await_code:death 1/notify:1 0/await_code:1 0/create_file:notified 0/await_file:delayed $notify_steps 0/register:death:3 \
  0/create_file:registered 1/await_file:registered
