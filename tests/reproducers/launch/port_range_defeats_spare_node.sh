#!/bin/bash
# In a launch with one port per host and one spare, a host freezes after it has started other hosts. Their old daemons
# still hold the ports when the root starts those hosts again. CONTROL=1 gives each host two ports.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 13; start_agents
ports=7200-7200; [ "$CONTROL" = 1 ] && ports=7200-7201
find_listener() { run_on_host "$1" ss -Hltnp "sport = :$2" | sed -n 's/.*pid=\([0-9]*\).*/\1/p'; }
find_parent_host() {
  for parent_host in $(seq -f n%g 3 12); do
    run_on_host $parent_host ss -Htn state established 'sport = :7200' | grep -q . && return
  done
}

# Two slow agents delay the commit until the freeze.
agent_pids="$(find_listener n1 7100) $(find_listener n2 7100)"
kill -STOP $agent_pids || exit 2
timeout 60 "$BANYAN" run $AGENT --hosts 'n[1-13]' --ppn 1 ${OPTIONS:---spare-nodes 1} --port-range $ports hostname >output 2>errors &
launcher_pid=$!
wait_until find_parent_host; sleep 0.3
kill -STOP "$(find_listener $parent_host 7200)" && kill -CONT $agent_pids || exit 2
wait $launcher_pid; status=$?
cut -c1-300 errors
echo "froze $parent_host: status $status, $(wc -l <output) ranks ran (expected 12)"
[ "$(wc -l <output)" = 12 ] || exit 1
