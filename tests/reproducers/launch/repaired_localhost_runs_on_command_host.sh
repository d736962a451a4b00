#!/bin/bash
# The tree lists its launch host as localhost. That node dies, and `nodes add login` is run on n1. The new daemon must
# run on login. CONTROL=1 lists the launch host as login.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_agents
exec </dev/null
tree=(--tree "$WORK/a.tree")
has_dead_node() { "$BANYAN" log "${tree[@]}" | grep -q node_dead; }
if [ "$CONTROL" = 1 ]; then launch_host=login; else launch_host=localhost; fi
"$BANYAN" start "${tree[@]}" $AGENT --hosts "$launch_host,n1,n2" --ppn 1 || exit 2
daemon_pid=$("$BANYAN" run "${tree[@]}" --exclude n1,n2 printenv BANYAN_DAEMON_PID) && kill -KILL "$daemon_pid" || exit 2
wait_until has_dead_node
run_on_host n1 "$BANYAN" nodes add "${tree[@]}" login || { echo "nodes add has refused the host"; exit 0; }
host=$("$BANYAN" run "${tree[@]}" --exclude n1,n2 hostname) || exit 2
echo "the job with --exclude n1,n2 ran on $host; expected login"
[ "$host" = login ]
