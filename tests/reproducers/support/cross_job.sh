# Sourced first. Adds a resident tree and the MPI and PMIx programs of programs/cross_job to namespaces.sh.
. "$(dirname "${BASH_SOURCE[0]}")/namespaces.sh"
cd "$TMPDIR" || exit 2
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=^uct,ofi,openib OMPI_MCA_osc=^ucx OMPI_MCA_coll=^ucc OMPI_MCA_btl_tcp_if_include=lo
export UCX_NET_DEVICES=lo FI_TCP_IFACE=lo FI_PROVIDER=tcp MPIR_CVAR_CH4_NETMOD=ofi
TREE=$TMPDIR/tree

start_tree() { "$BANYAN" start --tree "$TREE" "$@" >start.log 2>&1 || fail_setup "$(cat start.log)"; }
get_root_pid() { "$BANYAN" status --tree "$TREE" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["trees"][0]["root_pid"])'; }
wait_for_file() { for _ in $(seq 3000); do [ -e "$1" ] && return; sleep 0.01; done; fail_setup "the file $1 did not appear in 30 s"; }

# build_mpi_program NAME openmpi|openmpi5|mpich5|intel: compiles NAME.c of programs/cross_job into ./NAME.
build_mpi_program() {
  if [ "$2" = openmpi ]; then
    mpicc.openmpi -w "$PROGRAMS/cross_job/$1.c" -o "$1"
  else
    cc -w "$PROGRAMS/cross_job/$1.c" -I"${MPI_DIRECTORY:?}/${2/intel/mpich5}/include" "$MPI_DIRECTORY/$2/lib/libmpi.so" \
      -Wl,-rpath,"$MPI_DIRECTORY/$2/lib" -o "$1"
  fi || fail_setup "cannot compile $1.c"
}

# build_pmix_program NAME: compiles NAME.c of programs/cross_job into ./NAME, with the system's libpmix.
build_pmix_program() {
  cc -w "$PROGRAMS/cross_job/$1.c" $(pkg-config --cflags --libs pmix) -lpthread -o "$1" || fail_setup "cannot compile $1.c"
}

# Compiles mpi_with_pmix.c with the system's Open MPI and libpmix.
build_mixed_program() {
  mpicc.openmpi -w "$PROGRAMS/cross_job/mpi_with_pmix.c" $(pkg-config --cflags --libs pmix) -o mpi_with_pmix || fail_setup "cannot compile"
}
