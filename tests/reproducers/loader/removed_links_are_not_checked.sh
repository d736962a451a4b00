#!/bin/bash
# After an upgrade in place, the owner's files in /dev/shm are removed, as logind's RemoveIPC does at
# a logout. Later jobs of the tree must run, and must not load what another user puts at that path.
# CONTROL=1 omits the upgrade.
SUPPORT_DIRECTORY=$(realpath "$(dirname "$0")/../support")
. "$SUPPORT_DIRECTORY/two_users.sh"
. "$SUPPORT_DIRECTORY/foreign_library.sh"
mkdir prefix owner && cp -a "$BANYAN_PREFIX/bin" "$BANYAN_PREFIX/lib" prefix && chown $OWNER_ID owner || exit 2
BANYAN=$WORK/prefix/bin/banyan
echo '#include <mpi.h>
int main(int argc, char** argv) { MPI_Init(&argc, &argv); return MPI_Finalize(); }' >model.c
mpicc.openmpi model.c -o owner/model && cd owner || exit 2
export HOME=$PWD OMPI_MCA_pml=ob1 OMPI_MCA_btl=self
run_job() { $AS_OWNER "$BANYAN" run --tree tree -n 1 --time-limit 30 "$@"; }
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 >/dev/null || exit 2
[ -n "$CONTROL" ] || { cp -p ../prefix/bin/banyan-hwloc ../new_file && mv ../new_file ../prefix/bin/banyan-hwloc; } || exit 2
run_job ./model || exit 2
run_job printenv $LOADER_VARIABLES >paths
directory_names=$($AS_OTHER ls /dev/shm)
$AS_OWNER find /dev/shm -mindepth 1 -delete
status=0
plant_library paths $directory_names
run_job ./model || { echo "an Open MPI job has status $?"; status=1; }
run_job true | grep "foreign library" && status=1
run_job sh -c 'cat "$I_MPI_PMI_LIBRARY"' | cmp - ../prefix/lib/banyan/libpmi.so.0 || status=1
run_job grep -q 'pmix-hook\|audit' /proc/self/maps || { echo "a rank has lost banyan's PMIx client"; status=1; }
$AS_OWNER "$BANYAN" stop --tree tree
exit $status
