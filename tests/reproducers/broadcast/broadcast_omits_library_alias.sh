#!/bin/bash
# The program needs libblas.so.3 and liblapack.so.3, which are links to one file, as in a conda environment.
# --broadcast sends only the first name, so a node loads its own, outdated file for the second.
# CONTROL=1 makes them separate files.
. "$(dirname "$0")/../support/common.sh"
export HOST_DIRECTORIES=$WORK/hosts PRIVATE_PATH=$WORK/model
mkdir -p model hosts/a hosts/b && cd model || exit 2
echo 'int get_blas_version(void) { return VERSION; }' >blas.c
echo 'int get_lapack_version(void) { return VERSION; }' >lapack.c
echo '#include <stdio.h>
__attribute__((constructor)) static void print_version(void) { printf("loaded version %d\n", VERSION); }' >version.c
echo 'int get_blas_version(void), get_lapack_version(void);
int main(void) { return get_blas_version() != get_lapack_version(); }' >main.c
cc -shared -fPIC -DVERSION=2 blas.c version.c -Wl,-soname,libblas.so.3 -o libblas.so.3 &&
  cc -shared -fPIC -DVERSION=2 lapack.c version.c -Wl,-soname,liblapack.so.3 -o liblapack.so.3 &&
  cc main.c -L. -l:libblas.so.3 -l:liblapack.so.3 -o program || exit 2
install_openblas() {  # DIRECTORY VERSION
  cc -shared -fPIC -DVERSION="$2" blas.c lapack.c version.c -Wl,-soname,libopenblas.so.0 -o "$1/libopenblas.so.0" &&
    ln -sf libopenblas.so.0 "$1/libblas.so.3" && ln -sf libopenblas.so.0 "$1/liblapack.so.3" || exit 2
}
[ "$CONTROL" = 1 ] || install_openblas . 2
install_openblas ../hosts/a 1  # host b has no library
export LD_LIBRARY_PATH=$PWD
./program >/dev/null || exit 2
run_job() { "$BANYAN" run --broadcast --ssh-command "$SUPPORT/private_shell.sh" --interface lo --hosts "$1" ./program 2>&1; }
outdated_count=$(run_job a | grep -c 'loaded version 1')
run_job b; exit_status=$?
echo "host a loaded its outdated library $outdated_count time(s), and host b gave status $exit_status; expected 0 and 0"
[ "$outdated_count $exit_status" = "0 0" ]
