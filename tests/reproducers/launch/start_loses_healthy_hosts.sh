#!/bin/bash
# A host freezes during `banyan start`, after it has started other hosts and before the commit.
# CONTROL=1 freezes it after `start` has returned.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 13; start_agents
find_listener() { run_on_host "$1" ss -Hltnp "sport = :$2" | sed -n 's/.*pid=\([0-9]*\).*/\1/p'; }
find_parent_host() {
  for parent_host in $(seq -f n%g 2 13); do
    run_on_host $parent_host ss -Htn state established 'sport = :7200' | grep -q . && return
  done
}
list_dead_nodes() { "$BANYAN" status --tree a.tree --json | sed 's/.*"dead_nodes":\[\([0-9,]*\)\].*/\1/'; }
is_parent_dead() { [[ ,$(list_dead_nodes), = *,$((${parent_host#n} - 1)),* ]]; }

# A slow agent delays the commit until the freeze.
agent_pid=$(find_listener n1 7100); kill -STOP "$agent_pid" || exit 2
"$BANYAN" start --tree a.tree $AGENT --hosts 'n[1-13]' --ppn 1 --port-range 7200-7200 & start_pid=$!
wait_until find_parent_host; sleep 0.5
daemon_pid=$(find_listener $parent_host 7200)
[ "$CONTROL" = 1 ] || kill -STOP "$daemon_pid" || exit 2
kill -CONT "$agent_pid"
wait $start_pid || { echo "start has reported the failure"; exit 0; }
echo "start returned 0 after $SECONDS s"
kill -STOP "$daemon_pid" || exit 2
wait_until is_parent_dead; sleep 1
dead_nodes=$(list_dead_nodes)
echo "froze $parent_host; dead nodes after $SECONDS s: $dead_nodes (expected one)"
kill -KILL "$daemon_pid" 2>/dev/null
[[ $dead_nodes != *,* ]] || exit 1
