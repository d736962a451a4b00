#!/bin/bash
# slurmctld pauses for 3.5 s during an ensemble's launch with one port per host. banyan halves the silent step, and the daemons
# of the old and the new step compete for the port. CONTROL=1 gives each host two ports.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 6; start_slurm
ports=7200-7200; [ "$CONTROL" = 1 ] && ports=7200-7201
cat >job <<END
for attempt in 1 2 3 4 5; do
  kill -STOP $(cat slurmctld.pid); (sleep 3.5; kill -CONT $(cat slurmctld.pid)) &
  $BANYAN run --ppn 1 --members 6 --port-range $ports true 2>errors || { echo "attempt \$attempt:"; grep ^banyan errors; touch failed; exit; }
done
END
timeout 100 salloc --quiet --nodes=6 sh job || exit 2
[ ! -e failed ] || exit 1
