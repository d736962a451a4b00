#!/bin/bash
# A libbanyan fence of ranks 0-3 exceeds the store limit. After a later PMIx fence of all ranks, rank 4, which has seen
# no error, reads the older value of rank 1's key. CONTROL=1 stays within the limit.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program dropped_pmix_put $(pkg-config --cflags --libs pmix)
size_bytes=3000000; is_control && size_bytes=500000
"$BANYAN" run --local-nodes 3 --ppn 2 --store-limit 4M --time-limit 30 ./dropped_pmix_put $size_bytes >output 2>&1
echo "status $?"; sort output
grep -q 'replaced=old\|replaced=.*NOT.FOUND' output && exit 1
grep -q 'replaced=new' output || exit 2
