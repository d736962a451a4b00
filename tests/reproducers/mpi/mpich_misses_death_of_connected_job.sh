#!/bin/bash
# Known issue: see docs/known-issues.md.
# Two members are connected, and the client is killed. The server must end within 10 s.
# CONTROL=1 uses Open MPI.
. "$(dirname "$0")/../support/mpi.sh"
directory=$MPI_DIRECTORY/$([ "$CONTROL" = 1 ] && echo openmpi5 || echo mpich5)
cc -w "$PROGRAMS/../../system/programs/mpi/dynamic.c" -I"$directory/include" "$directory/lib/libmpi.so" \
  -Wl,-rpath,"$directory/lib" -o dynamic || exit 2
export MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp
"$BANYAN" run --time-limit 20 --members 2 -n 2 bash -c '
  [ "$BANYAN_MEMBER_INDEX" = 0 ] && exec ./dynamic server 1 stay >server.log
  until grep -qs published server.log; do sleep 0.1; done
  (until grep -qs remote_size server.log; do sleep 0.1; done; kill -KILL $$) >/dev/null 2>&1 &
  exec ./dynamic client stay' >run.log 2>&1
cat run.log
grep -q remote_size server.log || exit 2
! grep -q 'time limit' run.log
