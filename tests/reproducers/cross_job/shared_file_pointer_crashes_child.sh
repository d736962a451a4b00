#!/bin/bash
# Known issue: see docs/known-issues.md.
# With banyan's PMIx client, MPI_File_write_shared over a parent and its child on one node crashes the child.
# CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program shared_file_pointer openmpi
ulimit -c 0
"$BANYAN" run -n 2 --time-limit 60 $([ "$CONTROL" = 1 ] && echo --pmix-client system) ./shared_file_pointer >output 2>&1
status=$?
grep -q merged output || fail_setup "$(cat output)"
tail -n 1 output
echo "exit status $status; the file has $(wc -c <ranks) of 16 bytes"
[ $status = 0 ]
