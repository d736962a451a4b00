#!/bin/bash
# A second login host shares no file system with the tree, and has a copy of the tree's directory at the same path. Its firewall rejects
# the tree's ports. `stop` there claims the copy of the store, and returns 0, although the tree runs on. CONTROL=1 copies only the tree file.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3; start_agents
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
"$BANYAN" start --tree "$WORK/disk/a.tree" $AGENT_OPTIONS --hosts 'n[2-3]' --ppn 1 || exit 2
is_control && files=a.tree || files=.
tar -C disk -c $files | run_on_host n1 tar -C "$WORK/disk" -x || exit 2
run_on_host n1 nft "add table ip filter; add chain ip filter output { type filter hook output priority 0; };
  add rule ip filter output tcp flags & (syn | ack) == syn reject with tcp reset" || exit 2
run_on_host n1 timeout 60 "$BANYAN" stop --tree "$WORK/disk/a.tree"; stop_status=$?
timeout 10 "$BANYAN" run --tree disk/a.tree -n 1 true; run_status=$?
echo "stop: status $stop_status; a later job: status $run_status; expected at most one 0"
[ $stop_status != 0 ] || [ $run_status != 0 ]
