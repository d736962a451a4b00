#!/bin/bash
# A tree of local nodes listens on loopback. `stop` on another host that shares the file system (here, another
# network namespace) must end the tree or keep its file. CONTROL=1 runs `stop` on the tree's host.
source "$(dirname "$0")/../support/common.sh"
unshare --map-root-user --net ip link set lo up || exit 2
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 1 || exit 2
cp -p a.tree copy.tree
"$BANYAN" run --tree a.tree --detach -n 1 sleep 100 >/dev/null || exit 2
if [ -n "$CONTROL" ]; then "$BANYAN" stop --tree a.tree
else unshare --map-root-user --net sh -c 'ip link set lo up; exec "$0" stop --tree a.tree' "$BANYAN"; fi
echo "stop: status $?; the tree file $([ -e a.tree ] && echo remains || echo is removed)"
sleep 2; running_count=$("$BANYAN" jobs --tree copy.tree 2>/dev/null | grep -c ' running ')
echo "$running_count job(s) still run"
[ -e a.tree ] || [ "$running_count" = 0 ] || exit 1
