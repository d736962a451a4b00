#!/bin/bash
# 640 ranks die, and then rank 0 registers a handler for deaths, which must run once for each. CONTROL=1 has 448 deaths.
. "$(dirname "$0")/../support/mpi.sh"
death_count=$([ "$CONTROL" = 1 ] && echo 448 || echo 640)
# Rank 1 shares the server of rank 0, and registers before the deaths.
steps="0/create_file:connected 1/register:death 1/await_file:connected 1/create_file:registered 1/await:$death_count
  1/create_file:dead 0/await_file:dead 0/register:death 0/await:$death_count 0,1/count"
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  rm -f connected registered dead
  "$BANYAN" run --time-limit 60 --on-failure continue --local-nodes $((1 + death_count / 64)) --ppn 64 sh -c \
    '[ $BANYAN_RANK -lt 64 ] && exec "$@"; until [ -e registered ]; do sleep 0.5; done; exit 3' sh ./pmix_steps $steps >output 2>errors
  echo "$library:" $(sort output)
  grep -q "rank 1 events=$death_count " output || { cat errors; exit 2; }
  grep -qx "rank 0 events=$death_count sources=$death_count" output || exit 1
done
