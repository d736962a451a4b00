#!/bin/bash
# With --on-failure auto, a lost node does not end a job whose survivors have finalized.
. "$(dirname "$0")/../support/common.sh"
compile_program finalized_survivors_hang
timeout 40 "$BANYAN" run --local-nodes 2 --ppn 1 ./finalized_survivors_hang
status=$?
echo "status $status after $SECONDS s; expected 125 within about 12 s (124: the job did not end)"
[ $status = 124 ] && exit 1
[ $status = 125 ] || exit 2
