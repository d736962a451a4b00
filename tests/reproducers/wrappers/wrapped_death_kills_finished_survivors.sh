#!/bin/bash
# Rank 1's program crashes after the last fence, and each script then saves its results for 11 s. Rank 0 has finalized before the death
# is declared, so the default policy kills both scripts, and no result is saved. CONTROL=1 omits the crash.
. "$(dirname "$0")/../support/common.sh"
compile_program crash_after_last_fence
timeout 60 "$BANYAN" run -n 2 sh -c './crash_after_last_fence; status=$?; sleep 11; touch saved.$BANYAN_RANK; exit $status' </dev/null
echo "exit status $?; saved: $(ls saved.* 2>/dev/null | xargs)"
[ -e saved.0 ] && [ -e saved.1 ]
