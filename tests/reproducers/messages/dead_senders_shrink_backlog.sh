#!/bin/bash
# Parts of dead senders' messages stay in the backlog, so that a 14 MiB exchange deadlocks.
. "$(dirname "$0")/../support/common.sh"
compile_program dead_senders_shrink_backlog
timeout 30 "$BANYAN" run --local-nodes 3 --ppn 64 ./dead_senders_shrink_backlog >output 2>&1
status=$?
cat output
echo "status $status (124: the job did not end in 30 s)"
[ "$(grep -c 'starts the exchange' output)" = 2 ] || exit 2
[ "$(grep -c PASS output)" = 2 ]
