#!/bin/bash
# Known issue: see docs/known-issues.md.
# After an upgrade in place, a rank of a resident tree queues its successor. The tree is stopped and
# resumed. The successor must not load a module that another user has put below /dev/shm meanwhile.
# CONTROL=1 omits the upgrade.
. "$(dirname "$0")/../support/two_users.sh"
mkdir prefix owner && cp -a "$BANYAN_PREFIX/bin" "$BANYAN_PREFIX/lib" prefix && chown $OWNER_ID owner || exit 2
BANYAN=$WORK/prefix/bin/banyan
cat >module.c <<'END'
#include <stdio.h>
#include <unistd.h>
unsigned la_version(unsigned version) { dprintf(1, "foreign module runs as user %d\n", (int)geteuid()); return 0; }
END
cc -shared -fPIC module.c -o module.so || exit 2
cd owner && export HOME=$PWD || exit 2
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 >/dev/null || exit 2
if [ -z "$CONTROL" ]; then  # as a package manager or `make install` replaces a file
  cp -p ../prefix/bin/banyan-hwloc ../new_file && mv ../new_file ../prefix/bin/banyan-hwloc || exit 2
fi
# The first file is the environment that `sbatch` in a rank would pass to the next Slurm job.
$AS_OWNER "$BANYAN" run --tree tree -n 1 sh -c "
  echo \"\$LD_AUDIT\" >audit_variable
  '$BANYAN' nodes drain --tree tree --node-indexes 0
  '$BANYAN' run --tree tree --detach --no-wait --pmix-client system --output successor.log -n 1 true >job_id" || exit 2
directory_names=$($AS_OTHER ls /dev/shm)
$AS_OWNER "$BANYAN" stop --tree tree --keep-queue || exit 2
for name in $directory_names; do
  for platform in x86_64 haswell xeon_phi aarch64; do
    $AS_OTHER install -D ../module.so "/dev/shm/$name/lib/banyan/audit/$platform/module.so" || exit 2
  done
done
$AS_OWNER "$BANYAN" start --tree tree --ppn 1 --resume >/dev/null || exit 2
$AS_OWNER "$BANYAN" wait --tree tree "$(cat job_id)" || exit 2
$AS_OWNER "$BANYAN" stop --tree tree
status=0
grep -H "foreign module" successor.log && status=1
$AS_OWNER env LD_AUDIT="$(cat audit_variable)" /bin/true | grep "foreign module" | sed "s/^/with a rank's environment: /" | grep . && status=1
exit $status
