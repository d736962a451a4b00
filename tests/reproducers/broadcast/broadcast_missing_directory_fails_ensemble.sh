#!/bin/bash
# With --broadcast, one member's missing working directory prevents all members from starting. CONTROL=1 leaves out --broadcast.
. "$(dirname "$0")/../support/common.sh"
mkdir member0 member2 && cp /bin/echo model || exit 2
"$BANYAN" run $([ "$CONTROL" = 1 ] || echo --broadcast) --members 3 -n 3 --local-nodes 3 --chdir 'member{member}' ../model finished >output 2>&1
status=$?
cat output
finished_count=$(grep -c '^finished' output)
echo "exit status $status; $finished_count members ran, expected 2"
[ "$finished_count" = 2 ]
