#!/bin/bash
# After a power loss, a resume must run the confirmed job that was queued, and not the one that had started.
# A copy of the block device's content stands for the disk after the power loss. CONTROL=1 syncs the file system before the copy.
source "$(dirname "$0")/../support/disk.sh"
exec </dev/null
"$BANYAN" start --tree disk/a.tree --local-nodes 1 --ppn 1 || exit 2
submit_job() { "$BANYAN" run --tree disk/a.tree --detach --no-wait --output none sh -c "$1"; }
finished_job=$(submit_job 'until [ -e release ]; do sleep 0.02; done; echo finished >>starts') || exit 2
running_job=$(submit_job 'echo running >>starts; [ -e resumed ] || exec sleep 1000') || exit 2
queued_job=$(submit_job 'echo queued >>starts') || exit 2
# No command syncs what follows.
touch release
timeout 10 sh -c 'until grep -qs running starts; do sleep 0.02; done' || exit 2
[ -z "$CONTROL" ] || sync --file-system disk
mkdir recovered && cp disk.img recovered.img && mount -o loop recovered.img recovered || exit 2
"$BANYAN" stop --tree disk/a.tree && rm -r disk/a.tree.queue || exit 2
touch resumed
"$BANYAN" start --tree recovered/a.tree --resume --local-nodes 1 --ppn 1 || exit 1
statuses=$(for job_id in "$finished_job" "$running_job" "$queued_job"; do "$BANYAN" wait --tree recovered/a.tree "$job_id"; echo $?; done | xargs)
"$BANYAN" stop --tree recovered/a.tree; umount --lazy recovered
echo "statuses: $statuses; starts: $(xargs <starts)"
[ "$statuses" = "0 125 0" ] && [ "$(xargs <starts)" = "finished running queued" ] || exit 1
