#!/bin/bash
# An Open MPI 5 program uses the glibc of RHEL 9, release 2.34. It must run, with banyan's PMIx client.
# RHEL9_LIBRARY_DIRECTORY may name the lib64 of conda-forge's sysroot_linux-64=2.34; otherwise a copy of
# this machine's glibc loses its versions from 2.35 on.
# CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/two_users.sh"
OPEN_MPI=$MPI_DIRECTORY/openmpi5
glibc=$RHEL9_LIBRARY_DIRECTORY
if [ -z "$glibc" ]; then
  glibc=$WORK/glibc; mkdir glibc
  for name in ld-linux-x86-64.so.2 libc.so.6 libm.so.6; do
    LC_ALL=C sed 's/GLIBC_2\.3\([5-9]\)\x00/GLIBC_X.3\1\x00/g' "$(cc -print-file-name=$name)" >glibc/$name || exit 2
  done
  chmod +x glibc/*
fi
cat >model.c <<'END'
#include <mpi.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int size;
  MPI_Init(&argc, &argv);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int status = argc > 1 ? system(argv[1]) : 0;
  return MPI_Finalize() != MPI_SUCCESS || size != 2 || status != 0;
}
END
cc model.c -I"$OPEN_MPI/include" "$OPEN_MPI/lib/libmpi.so" -o model \
  -Wl,--disable-new-dtags,--dynamic-linker="$glibc/ld-linux-x86-64.so.2",-rpath,"$glibc:$OPEN_MPI/lib" || exit 2
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,sm OMPI_MCA_osc=^ucx OMPI_MCA_coll=^ucc
"$BANYAN" run -n 2 --time-limit 60 --pmix-client system ./model || exit 2
[ -z "$CONTROL" ] || exit 0
"$BANYAN" run -n 2 --time-limit 60 ./model '! grep -qs banyan-pmix /proc/[0-9]*/comm' || exit 1
