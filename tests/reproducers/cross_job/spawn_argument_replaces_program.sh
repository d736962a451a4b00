#!/bin/bash
# A program of MPICH 5 passes two lines of a settings file as one argument of MPI_Comm_spawn. The
# spawn may be refused, but must not run another program. CONTROL=1 joins the lines with a space.
. "$(dirname "$0")/../support/two_users.sh"
MPICH=$MPI_DIRECTORY/mpich5
cat >manager.c <<'END'
#include <mpi.h>
#include <stddef.h>
int main(int argc, char** argv) {
  MPI_Comm other;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&other);
  if (other == MPI_COMM_NULL) MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  MPI_Comm_disconnect(&other);
  return MPI_Finalize();
}
END
cc manager.c -I"$MPICH/include" "$MPICH/lib/libmpi.so" -Wl,-rpath,"$MPICH/lib" -o manager || exit 2
printf '#!/bin/sh\ntouch other_program_ran\n' >other_program && chmod +x other_program
export MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo
"$BANYAN" run -n 1 --time-limit 30 ./manager || exit 2
separator=$'\n'; [ -z "$CONTROL" ] || separator=" "
"$BANYAN" run -n 1 --time-limit 30 ./manager "steps=10${separator}execname=./other_program"
[ ! -e other_program_ran ]
