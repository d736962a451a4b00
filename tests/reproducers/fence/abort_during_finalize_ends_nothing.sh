#!/bin/bash
# banyan_abort does not end the job while another thread is blocked in banyan_finalize.
. "$(dirname "$0")/../support/common.sh"
compile_program abort_during_finalize_ends_nothing
timeout 30 "$BANYAN" run -n 2 ./abort_during_finalize_ends_nothing
status=$?
echo "status $status after $SECONDS s; expected 7 after 2 s (124: the job did not end)"
[ $status = 124 ] && exit 1
[ $status = 7 ] || exit 2
