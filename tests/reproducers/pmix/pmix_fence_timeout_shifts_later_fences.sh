#!/bin/bash
# The first fence times out on rank 0 only. Its second fence is paired with the others' first, and succeeds 3 s before
# rank 1 enters its second. CONTROL=1 has no late rank in the first fence.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
"$BANYAN" run --time-limit 20 --local-nodes 2 --ppn 2 ./pmix_steps init fence $([ "$CONTROL" = 1 ] || echo 1/sleep:2) timed_fence \
  1/sleep:2.5 1/print:will_enter 1/sleep:0.5 put:key fence::second 0/get:1:key1 0/sleep:2 finalize >output 2>&1
cat output
grep -q will_enter output || exit 2
early_count=$(sed '/will_enter/q' output | grep -c 'second status=0$')
echo "$early_count ranks passed the second fence before rank 1 had entered it; expected 0"
[ "$early_count" = 0 ]
