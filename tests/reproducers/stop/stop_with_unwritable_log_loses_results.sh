#!/bin/bash
# If the event log cannot be written, `stop` must not discard confirmed results without a message. CONTROL=1 leaves the log writable.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree disk/a.tree --local-nodes 3 --ppn 1 || exit 2
wait_until grep -qs tree_started disk/a.tree.log
[ -n "$CONTROL" ] || chattr +i disk/a.tree.log || exit 2
job_id=$("$BANYAN" run --tree disk/a.tree --detach --output none true) && "$BANYAN" wait --tree disk/a.tree "$job_id" || exit 2
timeout 30 "$BANYAN" stop --tree disk/a.tree 2>stop.err && [ ! -e disk/a.tree ] || exit 1
if [ -z "$CONTROL" ]; then
  grep -q 'cannot write the event log' stop.err || exit 1
  chattr -i disk/a.tree.log && grep '^{' stop.err >>disk/a.tree.log
fi
timeout 30 "$BANYAN" wait --tree disk/a.tree "$job_id" || exit 1
