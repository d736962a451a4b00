# Sourced after BANYAN_MPI_DIRECTORY is set. Builds the step programs, and keeps MPI traffic on loopback.
MPI_DIRECTORY=${BANYAN_MPI_DIRECTORY:-$PWD/build-mpi}
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=^uct,ofi,openib OMPI_MCA_osc=^ucx OMPI_MCA_coll=^ucc OMPI_MCA_btl_tcp_if_include=lo
export UCX_NET_DEVICES=lo FI_TCP_IFACE=lo

# build_pmix_steps system|openmpi4|openmpi5 [SOURCE]: links ./pmix_steps with the system's libpmix, or that of an Open MPI.
build_pmix_steps() {
  local link_options=$(pkg-config --libs pmix) directory=$MPI_DIRECTORY/$1/lib
  case $1 in
    openmpi4) link_options="$directory/openmpi/mca_pmix_pmix3x.so -Wl,-rpath,$directory/openmpi:$directory,--allow-shlib-undefined" ;;
    openmpi5) link_options="$directory/libpmix.so -Wl,-rpath,$directory" ;;
  esac
  cc -w "$PROGRAMS/mpi/${2:-mpi_pmix_steps.c}" $(pkg-config --cflags pmix) $link_options -o pmix_steps || exit 2
}

# build_mpi_steps openmpi|mpich|openmpi4|openmpi5|mpich5|intel: links ./mpi_steps with that library.
build_mpi_steps() {
  case $1 in
    openmpi | mpich) "mpicc.$1" -w "$PROGRAMS/mpi/mpi_steps.c" -o mpi_steps ;;
    *) cc -w "$PROGRAMS/mpi/mpi_steps.c" -I"$MPI_DIRECTORY/${1/intel/mpich5}/include" "$MPI_DIRECTORY/$1/lib/libmpi.so" \
         -Wl,-rpath,"$MPI_DIRECTORY/$1/lib" -o mpi_steps ;;
  esac || exit 2
}

# build_mixed_steps openmpi|mpich: the same, with libbanyan.
build_mixed_steps() {
  "mpicc.$1" -w -DUSE_LIBBANYAN "$PROGRAMS/mpi/mpi_steps.c" -I"$PREFIX/include" -I"$PREFIX/../include" -L"$PREFIX/lib" \
    -Wl,-rpath,"$PREFIX/lib" -lbanyan -o mpi_steps || exit 2
}
