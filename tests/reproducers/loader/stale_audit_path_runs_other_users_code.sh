#!/bin/bash
# After an upgrade in place, a rank of a resident tree queues its successor. The tree is stopped and
# resumed. The successor must not load a library that another user has put below /dev/shm meanwhile.
# CONTROL=1 omits the upgrade.
SUPPORT_DIRECTORY=$(realpath "$(dirname "$0")/../support")
. "$SUPPORT_DIRECTORY/two_users.sh"
. "$SUPPORT_DIRECTORY/foreign_library.sh"
mkdir prefix owner && cp -a "$BANYAN_PREFIX/bin" "$BANYAN_PREFIX/lib" prefix && chown $OWNER_ID owner || exit 2
BANYAN=$WORK/prefix/bin/banyan
cd owner && export HOME=$PWD || exit 2
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 >/dev/null || exit 2
if [ -z "$CONTROL" ]; then  # as a package manager or `make install` replaces a file
  cp -p ../prefix/bin/banyan-hwloc ../new_file && mv ../new_file ../prefix/bin/banyan-hwloc || exit 2
fi
# The first file is the environment that `sbatch` in a rank would pass to the next Slurm job.
$AS_OWNER "$BANYAN" run --tree tree -n 1 sh -c "
  export -p >environment; printenv $LOADER_VARIABLES >paths
  '$BANYAN' nodes drain --tree tree --node-indexes 0
  '$BANYAN' run --tree tree --detach --no-wait --pmix-client system --output successor.log -n 1 true >job_id" || exit 2
directory_names=$($AS_OTHER ls /dev/shm)
$AS_OWNER "$BANYAN" stop --tree tree --keep-queue || exit 2
plant_library paths $directory_names
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 --resume >/dev/null || exit 2
$AS_OWNER "$BANYAN" wait --tree tree "$(cat job_id)" || exit 2
$AS_OWNER "$BANYAN" stop --tree tree
status=0
grep -H "foreign library" successor.log && status=1
$AS_OWNER sh -c '. ./environment; /bin/true; LD_PRELOAD=$I_MPI_PMI_LIBRARY /bin/true' 2>/dev/null |
  grep "foreign library" | sed "s/^/with a rank's environment: /" | grep . && status=1
exit $status
