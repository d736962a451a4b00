#!/bin/bash
# With an unprivileged daemon, an ssh-agent that a rank starts outlives its job if another
# job runs on the node. CONTROL=1: the daemon runs as root.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
[ -g "$(command -v ssh-agent)" ] || { echo "ssh-agent is not set-group-ID"; exit 2; }
[ -n "$CONTROL" ] && AS_OWNER=
$AS_OWNER "$BANYAN" start --tree a.tree --local-nodes 1 --ppn 4 || exit 2
$AS_OWNER "$BANYAN" run --tree a.tree --detach -n 1 sleep 100 >/dev/null || exit 2
for index in 1 2 3; do
  $AS_OWNER "$BANYAN" run --tree a.tree -n 1 sh -c "ssh-agent -a $WORK/$index.socket >/dev/null" || exit 2
done
count_agents() { ps -eo stat,comm | grep -c '^[^Z].* ssh-agent$'; }
for _ in $(seq 35); do [ "$(count_agents)" = 0 ] && break; sleep 1; done
echo "ssh-agent processes of finished jobs, after up to 35 s: $(count_agents) (expected 0)"
[ "$(count_agents)" = 0 ]
