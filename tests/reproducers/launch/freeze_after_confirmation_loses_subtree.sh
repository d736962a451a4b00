#!/bin/bash
# A host freezes during `banyan start`, after its confirmation and before the node table. The hosts that it has started
# die with it. CONTROL=1 freezes it after `start` has returned.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 13; start_agents
find_listener() { run_on_host "$1" ss -Hltnp "sport = :$2" | sed -n 's/.*pid=\([0-9]*\).*/\1/p'; }
has_connection() { run_on_host "$1" ss -Htn state established "$2" | grep -q .; }
is_parent() { has_connection "$1" 'sport = :7200'; }
is_leaf_of_root() { has_connection "$1" 'dst 10.9.0.254 and dport = :7200' && ! is_parent "$1"; }
find_host() { for host in $(seq -f n%g 2 13); do "$1" $host && return; done; }
list_dead_nodes() { "$BANYAN" status --tree a.tree --json | sed 's/.*"dead_nodes":\[\([0-9,]*\)\].*/\1/'; }
is_parent_dead() { [[ ,$(list_dead_nodes), = *,$((${parent_host#n} - 1)),* ]]; }

# A slow agent delays the round of confirmations, and a slow leaf delays its end.
agent_pid=$(find_listener n1 7100); kill -STOP "$agent_pid" || exit 2
"$BANYAN" start --tree a.tree $AGENT --hosts 'n[1-13]' --ppn 1 --port-range 7200-7200 & start_pid=$!
wait_until find_host is_parent; sleep 0.5
parent_host=$host; daemon_pid=$(find_listener $parent_host 7200)
wait_until find_host is_leaf_of_root; leaf_pid=$(find_listener $host 7200)
kill -STOP "$leaf_pid" && kill -CONT "$agent_pid" || exit 2
wait_until is_listening n1 7200; sleep 0.2
[ "$CONTROL" = 1 ] || kill -STOP "$daemon_pid" || exit 2
kill -CONT "$leaf_pid"
wait $start_pid || { echo "start has reported the failure"; exit 0; }
kill -STOP "$daemon_pid" || exit 2
wait_until is_parent_dead; sleep 1
dead_nodes=$(list_dead_nodes)
echo "froze $parent_host; dead nodes after $SECONDS s: $dead_nodes (expected one)"
kill -KILL "$daemon_pid" 2>/dev/null
[[ $dead_nodes != *,* ]] || exit 1
