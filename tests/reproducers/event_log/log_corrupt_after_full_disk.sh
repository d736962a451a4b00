#!/bin/bash
# The event log's file system is full for a while. The root keeps the events and writes them afterwards, so the
# file must then have every event, one JSON object per line. CONTROL=1 does not fill the file system.
[ -n "$IN_NAMESPACE" ] || { unshare --map-root-user --mount true || exit 2; IN_NAMESPACE=1 exec unshare --map-root-user --mount "$0"; }
source "$(dirname "$0")/../support/common.sh"
mkdir disk && mount -t tmpfs -o size=256k tmpfs disk || exit 2
"$BANYAN" start --tree disk/a.tree --local-nodes 2 || exit 2
cp -p disk/a.tree copy.tree; sleep 0.2
[ -n "$CONTROL" ] || cat /dev/zero >disk/filler 2>/dev/null
for _ in $(seq 15); do "$BANYAN" run --tree disk/a.tree -n 1 sleep 0.05 || exit 2; sleep 0.05; done
rm -f disk/filler
"$BANYAN" stop --tree disk/a.tree
event_count=$("$BANYAN" log --tree disk/a.tree | grep -c ' job_')
grep '.{"time"' disk/a.tree.log >invalid.txt; umount disk
cat invalid.txt; echo "log prints $event_count of 30 job events; the file has $(wc -l <invalid.txt) invalid line(s)"
[ "$event_count" = 30 ] && [ ! -s invalid.txt ] || exit 1
