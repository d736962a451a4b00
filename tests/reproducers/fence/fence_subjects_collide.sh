#!/bin/bash
# After a PMIx fence over ranks 2 and 6, a banyan_fence over ranks 1, 2, 5 and 6 succeeds without ranks 1 and 5.
# RANKS_PER_NODE=8 shows the daemon's crash instead. CONTROL=1 uses libbanyan for both fences.
. "$(dirname "$0")/../support/common.sh"
cc() { command cc "$@" $(pkg-config --cflags --libs pmix); }
compile_program fence_subjects_collide
ranks_per_node=${RANKS_PER_NODE:-1}
"$BANYAN" run --time-limit 10 --local-nodes $((8 / ranks_per_node)) --ppn "$ranks_per_node" ./fence_subjects_collide ${CONTROL:+control} >output 2>&1
sort output
grep -q 'exited with status 2' output && exit 2
success_count=$(grep -c 'fence_status=0 get_status=0' output)
echo "$success_count of 4 participants passed the fence and read rank 1's key"
[ "$success_count" = 4 ]
