#!/bin/bash
# A job is submitted while the nodes are drained for maintenance, and starts after `nodes resume`.
# Its universe size must be the tree's 16 slots. CONTROL=1 omits the drain.
. "$(dirname "$0")/../support/resident_tree.sh"
cat >universe.py <<'PYTHON'
import ctypes, sys
library, value = ctypes.CDLL(sys.argv[1]), ctypes.c_int()
assert library.PMI_Init(ctypes.byref(value)) == 0 and library.PMI_Get_universe_size(ctypes.byref(value)) == 0
print(value.value)
library.PMI_Finalize()
PYTHON
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 4 || exit 2
[ -n "$CONTROL" ] || "$BANYAN" nodes drain --tree a.tree --node-indexes 0-3 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait --output size -n 1 python3 universe.py "$BANYAN_PREFIX/lib/banyan/libpmi.so.0") || exit 2
"$BANYAN" nodes resume --tree a.tree --node-indexes 0-3 && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
echo "universe size: $(cat size); expected: 16"
[ "$(cat size)" = 16 ] || exit 1
