#!/bin/bash
# The tree remembers 4,000 results. Its file system has 1 MiB free, which is less than the queue's snapshot, for 40 s.
# The idle tree must not consume that space. CONTROL=1 leaves enough space for the snapshot.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=32m tmpfs disk || exit 2
TREE=disk/a.tree
get_free_size_kib() { df -k --output=avail disk | tail -n 1; }
get_results_size() { cat $TREE.queue/results-* | wc -c; }
"$BANYAN" start --tree $TREE --local-nodes 1 --ppn 1 && "$BANYAN" nodes drain --tree $TREE --node-indexes 0 || exit 2
"$BANYAN" run --tree $TREE --detach --no-wait --output none --job-name many --members 4000 -n 4000 true >/dev/null 2>&1 &&
  "$BANYAN" kill --tree $TREE --name many || exit 2
padding=$(printf %100000s)
for _ in $(seq 20); do PADDING=$padding "$BANYAN" run --tree $TREE --detach --no-wait --output none true >/dev/null 2>&1 || exit 2; done
initial_size=$(get_results_size)

cat /dev/zero >disk/filler 2>/dev/null
PADDING=$padding "$BANYAN" run --tree $TREE --detach --no-wait --output none true >/dev/null 2>&1
if is_control; then truncate -s -12M disk/filler; else truncate -s -1M disk/filler; fi
for _ in $(seq 8); do echo "free: $(get_free_size_kib) KiB; results: $(get_results_size) bytes"; sleep 5; done
final_size=$(get_results_size)
echo "no job has ended, and the results have grown from $initial_size to $final_size bytes"
[ "$final_size" -le $((initial_size * 5 / 2)) ] || exit 1
