#!/bin/bash
# The queue store has lost its jobs file, as in an incomplete copy. `start --resume` must refuse it, or run the confirmed job.
# CONTROL=1 keeps the file.
source "$(dirname "$0")/../support/common.sh"
options=(--tree a.tree --local-nodes 1 --ppn 1)
"$BANYAN" start "${options[@]}" && "$BANYAN" nodes drain --tree a.tree --node-indexes 0 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 1 true) || exit 2
"$BANYAN" stop --tree a.tree --keep-queue || exit 2
[ -n "$CONTROL" ] || rm a.tree.queue/jobs-* || exit 2
"$BANYAN" start "${options[@]}" --resume || exit 0
"$BANYAN" wait --tree a.tree "$job_id" || exit 1
