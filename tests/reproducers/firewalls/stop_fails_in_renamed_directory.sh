#!/bin/bash
# A tree has ended in a power loss, and its directory was then renamed. `stop` on the launch host returns 125 and keeps the tree file,
# so `start` is refused. CONTROL=1 does not rename the directory.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 2; start_agents
mkdir old && "$BANYAN" start --tree old/a.tree $AGENT_OPTIONS --hosts 'n[1-2]' --ppn 1 || exit 2
simulate_power_loss
directory=old; is_control || { mv old new; directory=new; }
"$BANYAN" stop --tree $directory/a.tree || exit 1
