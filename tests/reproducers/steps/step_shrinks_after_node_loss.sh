#!/bin/bash
# A node of a reservation with 8 slots crashes between two steps that give only --ppn. CONTROL=1 omits the crash.
. "$(dirname "$0")/../support/common.sh"
cat >script <<END
$BANYAN run --ppn 2 sh -c 'echo \$BANYAN_DAEMON_PID >daemon_pid.\$BANYAN_RANK'
touch ready; until [ -e resume ]; do sleep 0.1; done
$BANYAN run --ppn 2 sh -c 'echo \$BANYAN_SIZE' >sizes
END
timeout 30 "$BANYAN" run --local-nodes 4 --ppn 2 --reserve 8 sh -e script & launcher_pid=$!
wait_until test -e ready
[ "$CONTROL" = 1 ] || { kill -KILL "$(cat daemon_pid.7)" && sleep 1.5; } || exit 2
touch resume; wait $launcher_pid; status=$?
echo "status $status, second step had $(wc -l <sizes) ranks (expected 8, or status 125)"
[ $status = 125 ] || [ "$(wc -l <sizes)" = 8 ] || exit 1
