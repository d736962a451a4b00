#!/bin/bash
# A get with a PMIX_TIMEOUT of 10 s fails after 0.5 s, when its owner on the same node commits another key first.
# CONTROL=1 puts the owner on another node.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
"$BANYAN" run --time-limit 30 --local-nodes "$([ "$CONTROL" = 1 ] && echo 2 || echo 1)" -n 2 ./pmix_steps \
  init 1/sleep:0.5 1/set:first:a 1/sleep:1 1/set:second:b 0/wait:1:second fence finalize >output 2>&1 || { cat output; exit 2; }
echo "$(cat output); expected status=0 value=b"
grep -q 'status=0 value=b' output
