#!/bin/bash
# A fence of ranks 0-3 exceeds the store limit. After a later successful fence of all ranks, rank 4 must not read
# an older value, or none, for rank 1's keys of 4 bytes. CONTROL=1 stays within the limit.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program dropped_put
size_bytes=3000000; is_control && size_bytes=500000
"$BANYAN" run --local-nodes 3 --ppn 2 --store-limit 4M --time-limit 60 ./dropped_put $size_bytes >output 2>&1
echo "status $?"; sort output | cut -c-60
grep -q 'rank 4: fence of all ranks' output || exit 2
grep -q '=old\|=NOT_FOUND' output && exit 1
exit 0
