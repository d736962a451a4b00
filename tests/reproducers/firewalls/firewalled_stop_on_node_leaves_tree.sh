#!/bin/bash
# A host of the tree has no access to the queue store, and rejects its own connections. `stop` there returns 0, although
# the tree still runs. CONTROL=1 omits the firewall.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3; start_agents
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
"$BANYAN" start --tree "$WORK/disk/a.tree" $AGENT_OPTIONS --hosts 'n[1-3]' --ppn 1 && cp -p disk/a.tree copy || exit 2
is_control || run_on_host n1 nft "add table ip filter; add chain ip filter output { type filter hook output priority 0; };
  add rule ip filter output tcp flags & (syn | ack) == syn reject with tcp reset" || exit 2
run_on_host n1 timeout 60 "$BANYAN" stop --tree copy; stop_status=$?
timeout 10 "$BANYAN" run --tree disk/a.tree -n 1 true; run_status=$?
echo "stop: status $stop_status; a later job: status $run_status; expected at most one 0"
[ $stop_status != 0 ] || [ $run_status != 0 ]
