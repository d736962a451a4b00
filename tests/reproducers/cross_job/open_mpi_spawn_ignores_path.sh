#!/bin/bash
# With Open MPI, the info key "path" of MPI_Comm_spawn has no effect, so another program of that name runs.
# It also passes once the documentation's row for that key names the exception. CONTROL=1 uses MPICH 5.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program spawn_with_path $([ "$CONTROL" = 1 ] && echo mpich5 || echo openmpi)
mkdir requested installed && cp spawn_with_path requested/worker && cp spawn_with_path installed/worker || exit 2
PATH=$PWD/installed:$PATH "$BANYAN" run -n 1 --time-limit 60 ./spawn_with_path "$PWD/requested" >output 2>&1 || fail_setup "$(cat output)"
cat output
grep -q requested/worker output || grep '^| `path`' "$BANYAN_PREFIX/share/doc/banyan/docs/child-jobs.md" | grep -q MPI
