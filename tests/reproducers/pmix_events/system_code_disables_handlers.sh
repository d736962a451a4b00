#!/bin/bash
# A PMIx client with a handler for PMIX_ERR_PROC_TERM_WO_SYNC gets every death, also after a registration for that code
# and PMIX_EVENT_NODE_DOWN. CONTROL=1 omits that registration.
. "$(dirname "$0")/../support/pmix_events.sh"
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  expect_event_count 2 $([ "$CONTROL" = 1 ] || echo 0/try_register:death,1,node_down) register:death 0/register:1 fence \
    3/kill 1/await_code:death 1/notify:1
done
