#!/bin/bash
# 64 nodes of one machine fence a table of 1.25 times a node's store limit, and all of them read every value.
# Expected: every get succeeds after the successful fence. With CONTROL=1 only one node reads.
. "$(dirname "$0")/../support/mock_cgroup.sh"
compile_program read_large_table
# The machine's other shared memory counts as stores, so the limit of all stores grows with it.
shared_kib=$(awk '$1 == "Shmem:" { print $2 }' /proc/meminfo)
[ "$shared_kib" -lt $((4 << 20)) ] || exit 77
machine_limit_kib=$((2 * shared_kib + (768 << 10)))
echo $((machine_limit_kib * 3 / 2 << 10)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
node_count=64
value_kib=$((machine_limit_kib * 5 / 4 / node_count / node_count))
reader_count=$node_count; [ "$CONTROL" = 1 ] && reader_count=1
"$BANYAN" run --time-limit 120 --local-nodes $node_count --ppn 1 ./read_large_table $value_kib $reader_count >output && exit 0
grep -m 1 'get of rank .*: limit exceeded' output && exit 1
cat output; exit 2
