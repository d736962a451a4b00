#!/bin/bash
# Known issue: see docs/known-issues.md.
# With libpmix 3.2, a get of PMIX_LOCAL_PEERS for a rank of another node returns the ranks of the caller's node.
# Expected: 2,3 or an error. CONTROL=1 uses the system's libpmix. LIBRARY selects another.
. "$(dirname "$0")/../support/mpi.sh"
[ "$CONTROL" = 1 ] && LIBRARY=system
build_pmix_steps "${LIBRARY:-openmpi4}" pmix_local_peers.c
"$BANYAN" run --time-limit 20 --local-nodes 2 --ppn 2 ./pmix_steps >output || exit 2
cat output
grep -Eq 'peers=(2,3|none)$' output
