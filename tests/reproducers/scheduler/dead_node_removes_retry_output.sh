#!/bin/bash
# Jobs are placed on a host that stalls and then drops off the network, for about 5 s in all. Its node is declared dead,
# and the retries succeed elsewhere. When the host continues, the retries' output must stay.
# CONTROL=1 kills the stalled daemon instead.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3
start_agents
"$BANYAN" start --tree a.tree --hosts n1,n2,n3 --ppn 2 $AGENT_OPTIONS || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree -n 1 --exclude n1,n2 sh -c 'echo $BANYAN_DAEMON_PID') && [ -n "$daemon_pid" ] || exit 2
kill -STOP "$daemon_pid" || exit 2
job_ids=$("$BANYAN" run --tree a.tree --detach --no-wait --members 6 -n 6 --retries 1 sh -c 'sleep 0.2; echo forecast') || exit 2
sleep 0.5
ip link set v3 nomaster || exit 2
"$BANYAN" wait --tree a.tree $job_ids || exit 2
count_before=$(cat banyan-* | grep -c forecast)
[ "$count_before" = 6 ] && ls banyan-*.retry1 >/dev/null || exit 2

if [ -n "$CONTROL" ]; then kill -KILL "$daemon_pid"; else kill -CONT "$daemon_pid"; fi
sleep 0.3
ip link set v3 master br0
sleep 2
count_after=$(cat banyan-* | grep -c forecast)
echo "all 6 jobs have status 0; $count_before had their output when wait returned, and $count_after have it now"
[ "$count_after" = 6 ] || exit 1
