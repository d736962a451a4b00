#!/bin/bash
# An unacknowledged frame keeps an ended job's whole store allocated, outside the node's limit. With consecutive
# jobs, a node's stores exceed its memory, and in a real cgroup the kernel kills the daemon. The cgroup is a mock here,
# so the script measures the stores. With CONTROL=1 each job waits until the previous store is freed.
. "$(dirname "$0")/../support/mock_cgroup.sh"
cat >rank.sh <<'END'
list_stores() { find /proc/$PPID/fd -lname '*banyan-store*' -exec stat -L -c '%b %i' {} + 2>/dev/null | sort -u -k2; }
until [ -e all_submitted ]; do sleep 0.05; done
while [ "$CONTROL" = 1 ] && [ "$(list_stores | wc -l)" -gt 1 ]; do sleep 0.05; done
./fill_store "$1" 50 || exit
list_stores | awk '{ block_count += $1 } END { print "allocated_mib", int(block_count / 2048) }'
END
timeout 30 "$BANYAN" start --tree a.tree --local-nodes 2 --ppn 1 || exit 2
for rank_count in 2 1 2 1 2 1 2 1 2 1 2 1 2 1 2 1; do
  timeout 30 "$BANYAN" run --tree a.tree --detach --no-wait --time-limit 60 -n $rank_count \
    sh rank.sh $((18 / rank_count)) >>job_ids || exit 2
done 2>/dev/null
touch all_submitted
timeout 70 "$BANYAN" wait --tree a.tree $(cat job_ids) || exit 2
cat banyan-*.out >output
[ "$(grep -c 'fence: success' output)" = 24 ] || exit 2
peak_mib=$(awk '$1 == "allocated_mib" { print $2 }' output | sort -n | tail -1)
echo "the stores of one daemon took $peak_mib MiB; its limit is 20 MiB, of 30 MiB of memory"
[ "$peak_mib" -ge 18 ] || exit 2
[ "$peak_mib" -le 30 ]
