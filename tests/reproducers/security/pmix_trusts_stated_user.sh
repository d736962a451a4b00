#!/bin/bash
# If banyan runs as user 65534 of a user namespace, the PMIx port admits another user's client that has the job's PMIX_ variables
# and states the id 65534. CONTROL=1 uses the id 1000 for both.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/mpi.sh"; prepare_work_directory
build_pmix_steps system pmix_group_steps.c
mapped_id=$([ "$CONTROL" = 1 ] && echo 1000 || echo 65534)
map_ids="unshare --map-user=$mapped_id --map-group=$mapped_id"
$AS_OWNER $map_ids "$BANYAN" run --time-limit 30 -n 1 sh -c \
  './pmix_steps init finalize && env | grep ^PMIX_ >variables; until [ -e completed ]; do sleep 0.1; done' &
wait_until test -s variables
$AS_OTHER $map_ids env BANYAN_SIZE=1 $(cat variables) timeout 10 ./pmix_steps init finalize
client_status=$?
touch completed
wait
echo "exit status of the other user's client: $client_status, expected 99 (PMIx_Init failed)"
case $client_status in 99) ;; 0) exit 1 ;; *) exit 2 ;; esac
