#!/bin/bash
# Known issue: see docs/known-issues.md.
# After an upgrade in place, the owner's files in /dev/shm are removed, as logind's RemoveIPC does at
# a logout. Later jobs of the tree must run, and must not load what another user puts at that path.
# CONTROL=1 omits the upgrade.
. "$(dirname "$0")/../support/two_users.sh"
mkdir prefix owner && cp -a "$BANYAN_PREFIX/bin" "$BANYAN_PREFIX/lib" prefix && chown $OWNER_ID owner || exit 2
BANYAN=$WORK/prefix/bin/banyan
echo '#include <stdio.h>
unsigned la_version(unsigned version) { dprintf(1, "foreign module\n"); return 0; }' >module.c
echo '#include <mpi.h>
int main(int argc, char** argv) { MPI_Init(&argc, &argv); return MPI_Finalize(); }' >model.c
cc -shared -fPIC module.c -o module.so && mpicc.openmpi model.c -o owner/model && cd owner || exit 2
export HOME=$PWD OMPI_MCA_pml=ob1 OMPI_MCA_btl=self
run_job() { $AS_OWNER "$BANYAN" run --tree tree -n 1 --time-limit 30 "$@"; }
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 >/dev/null || exit 2
[ -n "$CONTROL" ] || { cp -p ../prefix/bin/banyan-hwloc ../new_file && mv ../new_file ../prefix/bin/banyan-hwloc; } || exit 2
run_job ./model || exit 2
directory_names=$($AS_OTHER ls /dev/shm)
$AS_OWNER find /dev/shm -mindepth 1 -delete
status=0
run_job ./model || { echo "an Open MPI job has status $?"; status=1; }
for name in $directory_names; do
  for platform in . x86_64 haswell xeon_phi aarch64; do
    $AS_OTHER install -D ../module.so "/dev/shm/$name/lib/banyan/audit/$platform/module.so" 2>/dev/null
  done
done
run_job true | grep "foreign module" && status=1
$AS_OWNER "$BANYAN" stop --tree tree
exit $status
