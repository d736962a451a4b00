#!/bin/bash
# The hosts cannot reach the store, and the launch host rejects its own connections for 6 s from the root's first crash.
# banyan-store exits, and no queued job ever starts again. CONTROL=1 omits the firewall.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3; start_agents
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
tree=(--tree "$WORK/disk/a.tree")
"$BANYAN" start "${tree[@]}" $AGENT_OPTIONS --hosts 'n[1-3]' --ppn 1 || exit 2
root_pid=$(get_status_field disk/a.tree root_pid)
first_job=$("$BANYAN" run "${tree[@]}" --detach --output none -n 1 sh -c 'until [ -e release ]; do sleep 0.1; done') || exit 2
second_job=$("$BANYAN" run "${tree[@]}" --detach --after "$first_job" --output none -n 1 true) || exit 2
nft "add table ip filter; add chain ip filter output { type filter hook output priority 0; }" || exit 2
is_control || nft "add rule ip filter output oifname br0 tcp flags & (syn | ack) == syn reject with tcp reset" || exit 2
signal_processes KILL "$root_pid"
sleep 6
nft delete table ip filter && touch release || exit 2
timeout 10 "$BANYAN" wait "${tree[@]}" "$first_job" || exit 2
timeout 10 "$BANYAN" wait "${tree[@]}" "$second_job"; wait_status=$?
echo "wait for the queued job: status $wait_status (124: timeout after 10 s); expected 0"
[ $wait_status = 0 ]
