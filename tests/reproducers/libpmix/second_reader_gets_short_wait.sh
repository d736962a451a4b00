#!/bin/bash
# X7: a PMIx_Get must wait 2 s for a missing key. Rank 1's get fails after 0.2 s, because rank 0 of the same node has waited
# 1.8 s for that key. The owner commits it 1 s after rank 1's call. CONTROL=1 omits rank 0's get.
. "$(dirname "$0")/../mpi/mpi_common.sh"
build_pmix_steps system
"$B" run --time-limit 30 --local-nodes 2 --ppn 2 ./pmix_steps init put:early fence $([ "$CONTROL" = 1 ] || echo 0/get:2:late2) \
  1/sleep:1.8 1/get:2:late2 2/sleep:2.8 2/put:late fence finalize >output || exit 2
cat output
grep -q 'rank 1 get late2 status=0' output
