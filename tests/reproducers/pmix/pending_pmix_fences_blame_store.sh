#!/bin/bash
# Each rank starts 1,100 PMIx_Fence_nb calls while rank 1 is late. The job ends with "exceeds --store-limit", although no rank
# has put a key. CONTROL=1 starts 1,000.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
fence_count=$([ "$CONTROL" = 1 ] && echo 1000 || echo 1100)
late_step=1/sleep:$([ "$CONTROL" = 1 ] && echo 3 || echo 20)
mapfile -t fence_steps < <(yes start_fence:pending | head -n "$fence_count")
"$BANYAN" run --time-limit 25 --local-nodes 2 --ppn 1 ./pmix_steps init fence::first $late_step "${fence_steps[@]}" fence finalize \
  >output 2>&1
echo "exit status $?"
grep -q 'first status=0' output || exit 2
grep '^banyan:.*store-limit' output && exit 1
[ "$CONTROL" = 1 ] || grep '^banyan:.*rank 0 has more than 1024 pending fences' output
