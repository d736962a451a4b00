#!/bin/bash
# In a cold launch with too few CPUs for all bound ranks, a step waits for another member's step. Coupled members then hang.
# CONTROL=1 runs the same members without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
[ "$CONTROL" = 1 ] || reserve=(--reserve 1 mpiexec.banyan)
timeout 100 "$BANYAN" run --ppn 2 --members 2 --time-limit 20 "${reserve[@]}" --bind-to hwthread --cpus-per-rank "$(nproc)" \
  sh -c 'touch started.{member}; until [ -e started.0 ] && [ -e started.1 ]; do sleep 0.1; done'
status=$?
ls started.? || exit 2
[ "$status" = 0 ] || exit 1
