#!/bin/bash
# ThreadSanitizer reports a race inside banyan's PMIx client in an empty Open MPI 5 program, which then exits with 66.
# CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/mpi.sh"
library=$MPI_DIRECTORY/openmpi5
echo '#include <mpi.h>
int main(void) { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD); return MPI_Finalize(); }' >model.c
clang -fsanitize=thread model.c -I"$library/include" "$library/lib/libmpi.so" -Wl,-rpath,"$library/lib" -o model || exit 2
[ "$CONTROL" = 1 ] && options="--pmix-client system"
for _ in $(seq 10); do
  "$BANYAN" run -n 2 --time-limit 60 $options setarch -R ./model >output 2>&1 && continue
  grep -q 'libpmix-client.so+' output || { cat output; exit 2; }
  grep 'WARNING\|PMIx_\|^banyan' output
  exit 1
done
