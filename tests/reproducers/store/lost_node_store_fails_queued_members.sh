#!/bin/bash
# A member that loses a silent node releases its slots at once, but keeps its stores until that node's lease ends.
# Queued members start on those slots, and their fences fail at the node's limit of 13 MiB, although one table takes
# 8 MiB and a node runs one member at a time. With CONTROL=1 the daemon crashes, so no lease is awaited.
. "$(dirname "$0")/../support/mock_cgroup.sh"
cat >rank.sh <<'END'
./fill_store 4 >"fence.$1.$BANYAN_RANK"
[ "$1" = 0 ] || exec grep -q success "fence.$1.$BANYAN_RANK"
[ "$BANYAN_RANK" = 1 ] && echo $PPID >daemon_pid
exec sleep 60
END
timeout 30 "$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
timeout 50 "$BANYAN" run --tree a.tree --time-limit 40 --on-failure abort --members 6 -n 12 sh rank.sh '{member}' >output 2>&1 &
launcher_pid=$!
wait_until test -s daemon_pid -a -s fence.0.0
kill "-$([ "$CONTROL" = 1 ] && echo KILL || echo STOP)" "$(cat daemon_pid)" || exit 2
wait $launcher_pid
cat output
grep . fence.*.0
grep -q success fence.0.0 || exit 2
grep -q 'limit exceeded' fence.* && exit 1
[ "$(cat fence.* | grep -c success)" = 12 ] || exit 2
