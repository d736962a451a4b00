#!/bin/bash
# PMIx_Unpublish with PMIX_RANGE_NAMESPACE also removes the name with that key in the range of the tree.
# CONTROL=1 omits the call.
. "$(dirname "$0")/../support/cross_job.sh"
build_mixed_program
[ "$CONTROL" = 1 ] && export SKIP_UNPUBLISH=1
SKIP_MPI=1 "$BANYAN" run -n 1 --time-limit 60 ./mpi_with_pmix unpublish >output 2>&1 || fail_setup "$(cat output)"
cat output
[ "$(grep -c '^publish.*status=0' output)" = 2 ] || fail_setup "a publication failed"
grep -q 'lookup service: status=0' output
