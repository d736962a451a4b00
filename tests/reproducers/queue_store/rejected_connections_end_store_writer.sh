#!/bin/bash
# The hosts cannot reach the store, so after a failover banyan-store writes it. The launch host's firewall then rejects
# its connections for 4 s. banyan-store exits, and no queued job ever starts again. CONTROL=1 omits the firewall.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3; start_agents
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
tree=(--tree "$WORK/disk/a.tree")
"$BANYAN" start "${tree[@]}" $AGENT_OPTIONS --hosts 'n[1-3]' --ppn 1 || exit 2
signal_processes KILL "$(get_status_field disk/a.tree root_pid)"
first_job=$("$BANYAN" run "${tree[@]}" --detach --output none -n 1 sh -c 'until [ -e release ]; do sleep 0.1; done') || exit 2
second_job=$("$BANYAN" run "${tree[@]}" --detach --after "$first_job" --output none -n 1 true) || exit 2
if ! is_control; then
  nft "add table ip filter; add chain ip filter output { type filter hook output priority 0; };
       add rule ip filter output oifname br0 ip protocol tcp reject with tcp reset" || exit 2
  sleep 4
  nft delete table ip filter || exit 2
fi
touch release
timeout 20 "$BANYAN" wait "${tree[@]}" "$second_job"; wait_status=$?
echo "wait for the queued job: status $wait_status (124: timeout after 20 s); expected 0"
[ $wait_status = 0 ]
