#!/bin/bash
# With --fence-data stream, a first table of 9.6 MB reserves nearly all of a 10 MiB store, which holds only a quarter of it.
# A later put of 1.5 MB is refused, although every node's copies fit. The control has a smaller store of 8 MiB, and succeeds.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program two_table_writer
[ "$CONTROL" = 1 ] && store_limit=8M || store_limit=10M
touch start_first_fence start_second_fence
timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --fence-data stream --store-limit $store_limit \
  ./two_table_writer 150000 1500000 1 >out 2>err || { cat out err; exit 2; }
echo "--store-limit $store_limit: $(cat out)"
! grep -qi limit out
