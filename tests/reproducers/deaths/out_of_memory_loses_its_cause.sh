#!/bin/bash
# Known issue: see docs/known-issues.md.
# A daemon runs out of memory during a network outage of at most 2.5 s. The job's message must name that cause.
# CONTROL=1 omits the outage.
[ -n "$HAS_NAMESPACE" ] || HAS_NAMESPACE=1 exec unshare --net "$0"
source "$(dirname "$0")/../support/common.sh"
compile_program out_of_memory_loses_its_cause
ip link set lo up && touch daemon_pids || exit 2
timeout 30 "$BANYAN" run --local-nodes 2 --ppn 4 --label --on-failure abort ./out_of_memory_loses_its_cause >daemon_pids 2>stderr & launcher_pid=$!
timeout 10 sh -c 'until [ $(wc -l <daemon_pids) = 8 ]; do sleep 0.02; done' || exit 2
daemon_pid=$(sed -n 's/^0: //p' daemon_pids)
[ -n "$CONTROL" ] || nft 'add table inet faults; add chain inet faults input { type filter hook input priority 0; policy drop; }' || exit 2
prlimit --pid "$daemon_pid" --data=1048576 && touch gate || exit 2
timeout 2.5 sh -c 'while [ -e "/proc/$0/exe" ]; do sleep 0.02; done' "$daemon_pid"; wait_status=$?
[ -n "$CONTROL" ] || nft delete table inet faults
wait $launcher_pid; exit_status=$?
cat stderr
[ $wait_status = 0 ] && [ $exit_status = 125 ] || exit 2
grep -q 'out of memory' stderr
