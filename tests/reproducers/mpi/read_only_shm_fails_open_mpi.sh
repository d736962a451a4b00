#!/bin/bash
# As under mpirun, an Open MPI job must run with a read-only /dev/shm. Needs root. CONTROL=1 mounts it writable.
. "$(dirname "$0")/../support/common.sh"
mode=ro; [ "$CONTROL" = 1 ] && mode=rw
printf '%s\n' '#include <mpi.h>' 'int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' >main.c
mpicc.openmpi main.c -o program && unshare --mount true || exit 2
unshare --mount sh -c 'mount -t tmpfs -o "$1" tmpfs /dev/shm && exec timeout 60 "$0" run -n 2 ./program' "$BANYAN" $mode || exit 1
