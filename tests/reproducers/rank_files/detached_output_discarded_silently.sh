#!/bin/bash
# Output that is discarded after the time limit needs a warning. The output file's file system stalls until the detached job has its
# result, and the warning must not cause a retry. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 --retries 1 --time-limit 4s --output 'disk/log' sh -c 'trap "" TERM; touch started
  until [ -e released ]; do sleep 0.02; done; echo first; sleep 0.2; echo last; touch written; exec sleep 1000') || exit 2
wait_until test -e started
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
touch released; wait_until test -e written
timeout 90 "$BANYAN" wait --tree a.tree "$job_id" 2>messages; grep -q "time limit" messages || exit 2
"$BANYAN" jobs --tree a.tree >>messages
[ -n "$CONTROL" ] || fsfreeze --unfreeze disk
"$BANYAN" stop --tree a.tree
"$BANYAN" log --tree a.tree >>messages
echo "the output file has $(wc -l <disk/log) of 2 lines"
grep -qx last disk/log || grep -qi 'discard\|output file' messages disk/log || exit 1
