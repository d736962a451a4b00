#!/bin/bash
# The store's disk is read-only for longer than a queued job's --attempt-time-limit. The job, which has started no rank,
# fails with 124, and so does the rest of the queue. CONTROL=1 leaves the disk writable.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
"$BANYAN" start "${tree[@]}" --local-nodes 1 --ppn 1 && "$BANYAN" nodes drain "${tree[@]}" --node-indexes 0 || exit 2
job_ids=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none --members 3 -n 3 --attempt-time-limit 2s \
  sh -c 'echo started >>starts') || exit 2
is_control || wait_until mount -o remount,ro disk
"$BANYAN" nodes resume "${tree[@]}" --node-indexes 0 || exit 2
sleep 7
mount -o remount,rw disk && touch starts || exit 2
timeout 30 "$BANYAN" wait "${tree[@]}" $job_ids; wait_status=$?
echo "wait: status $wait_status, and $(wc -l <starts) member(s) have run; expected 0 and 3"
[ $wait_status = 0 ] && [ "$(wc -l <starts)" = 3 ]
