#!/bin/bash
# A death that no handler's filter matched reaches a later handler for that rank once, and no default handler.
# CONTROL=1 omits the first handler.
. "$(dirname "$0")/../support/pmix_events.sh"
first_step=0/register:death:2; [ "$CONTROL" = 1 ] && first_step=
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  # Rank 0 has processed the death when it gets event 1.
  steps="$first_step 0/register:1 1/register:death fence 3/kill 1/await_code:death 1/notify:1 0/await_code:1"
  expect_event_count 2 $steps 0/register:death:3 0/await_code:death 0/create_file:registered 1/await_file:registered
  rm registered
  # Release 3.2 also runs the default handler for the events that another handler has completed.
  [ $library = openmpi4 ] || expect_event_count 1 0/register $steps
done
