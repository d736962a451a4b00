#!/bin/bash
# A result must stay until 1,024 newer detached jobs have finished, and `jobs` must list the last 128 attached jobs.
# Here 51 of each kind follow. CONTROL=1 gives the members a size that the tree accepts.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 2 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 true) || exit 2
"$BANYAN" wait --tree a.tree "$job_id" || exit 2
"$BANYAN" run --tree a.tree --job-name first_attached -n 1 true || exit 2
size_options=(-n 500 --oversubscribe); [ -n "$CONTROL" ] && size_options=(-n 50)
for mode in --detach ""; do
  "$BANYAN" run --tree a.tree $mode --output none --members 50 "${size_options[@]}" true >/dev/null 2>&1
  "$BANYAN" run --tree a.tree $mode -n 1 true >/dev/null || exit 2
done
"$BANYAN" wait --tree a.tree "$job_id"; exit_status=$?
row_count=$("$BANYAN" jobs --tree a.tree | grep -c first_attached)
echo "wait for the successful job: status $exit_status (expected 0); rows of the first attached job: $row_count (expected 1)"
[ $exit_status = 0 ] && [ "$row_count" = 1 ] || exit 1
