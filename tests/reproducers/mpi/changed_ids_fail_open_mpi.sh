#!/bin/bash
# Open MPI runs behind wrappers that keep the user, but change the ids that libpmix sees: a new group, as with sg,
# and a user namespace, as in a rootless container. CONTROL=1 keeps the ids.
. "$(dirname "$0")/../support/mpi.sh"
wrappers=("setpriv --regid=61290 --keep-groups" "unshare --map-user=61290 --map-group=61290")
[ "$CONTROL" = 1 ] && wrappers=(env)
for library in openmpi openmpi4 openmpi5; do
  build_mpi_steps $library
  for wrapper in "${wrappers[@]}"; do
    $wrapper true || exit 2
    "$BANYAN" run --time-limit 30 --local-nodes 2 $wrapper ./mpi_steps init ring finalize || exit 1
  done
done
