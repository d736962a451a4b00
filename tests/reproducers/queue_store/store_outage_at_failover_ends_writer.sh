#!/bin/bash
# The hosts cannot reach the store. It is briefly refused on the launch host too, and the root crashes meanwhile.
# banyan-store exits, and no queued job starts after the repair. CONTROL=1 leaves the store's mode unchanged.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3; start_agents
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
tree=(--tree "$WORK/disk/a.tree")
"$BANYAN" start "${tree[@]}" $AGENT_OPTIONS --hosts 'n[1-3]' --ppn 1 || exit 2
first_job=$("$BANYAN" run "${tree[@]}" --detach --output none -n 1 sh -c 'until [ -e release ]; do sleep 0.1; done') || exit 2
second_job=$("$BANYAN" run "${tree[@]}" --detach --after "$first_job" --output none -n 1 true) || exit 2
is_control || chmod g+rx disk/a.tree.queue || exit 2
sleep 2
signal_processes KILL "$(get_status_field disk/a.tree root_pid)"
sleep 2
chmod 700 disk/a.tree.queue && touch release || exit 2
timeout 20 "$BANYAN" wait "${tree[@]}" "$second_job"; wait_status=$?
echo "wait for the queued job: status $wait_status (124: timeout after 20 s); expected 0"
[ $wait_status = 0 ]
