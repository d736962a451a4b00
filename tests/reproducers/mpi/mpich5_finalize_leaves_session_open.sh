#!/bin/bash
# Known issue: see docs/known-issues.md.
# libbanyan ranks finalize MPICH 5, and rank 1 dies 1 s later. With --on-failure auto the survivors must carry on.
# CONTROL=1 uses Debian's MPICH 4.0.
. "$(dirname "$0")/../support/mpi.sh"
if [ "$CONTROL" = 1 ]; then
  build_mixed_steps mpich
else
  cc() { command cc "$@" -DUSE_LIBBANYAN -I"$PREFIX/include" -I"$PREFIX/../include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lbanyan; }
  build_mpi_steps mpich5
fi
"$BANYAN" run --time-limit 20 --local-nodes 2 --ppn 2 ./mpi_steps banyan_init init finalize print:finalized sleep:1 1/kill sleep:7 \
  print:survived banyan_finalize >output 2>&1
sort output
[ "$(grep -c 'finalized$' output)" = 4 ] || exit 2
[ "$(grep -c survived output)" = 3 ]
