#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# PMIx_Group_leave ends a client of libpmix 5.0 with SIGSEGV. Expected: the call returns a status.
# CONTROL=1 calls PMIx_Group_destruct instead. LIBRARY selects another libpmix, and LAUNCHER another launcher.
. "$(dirname "$0")/../support/mpi.sh"
ulimit -c 0
build_pmix_steps "${LIBRARY:-openmpi5}" pmix_group_leave.c
timeout 20 ${LAUNCHER:-"$BANYAN" run --local-nodes 2 --ppn 1} -n 2 ./pmix_steps "$([ "$CONTROL" = 1 ] && echo destruct || echo leave)" >output
exit_status=$?
cat output
echo "exit status $exit_status, expected 0"
grep -q 'construct status=0' output || exit 2
[ $exit_status = 0 ]
