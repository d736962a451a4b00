#!/bin/bash
# With libpmix 4.2.0 to 4.2.3, a get that names its owner by a group's name and rank finds no key. CONTROL=1 uses libpmix 5.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps "$([ "$CONTROL" = 1 ] && echo openmpi5 || echo system)" pmix_group_steps.c
"$BANYAN" run --time-limit 20 --local-nodes 2 ./pmix_steps init put fence:fence construct 0/group_get:1 fence:fence finalize >output || exit 2
cat output
grep -q 'group_get status=0' output
