#!/bin/bash
# The PMIx port admits only the job's user. If banyan runs as user 65534 of a user namespace, it admits another user
# that has the job's PMIX_ variables. CONTROL=1 maps the job's user to 1000.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cat >client.c <<'END'
#include <pmix.h>
int main(void) {
  pmix_proc_t process;
  return PMIx_Init(&process, NULL, 0) != PMIX_SUCCESS || PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
END
cc -w client.c $(pkg-config --cflags --libs pmix) -o client || exit 2
mapped_id=$([ "$CONTROL" = 1 ] && echo 1000 || echo 65534)
$AS_OWNER unshare --map-user="$mapped_id" --map-group="$mapped_id" "$BANYAN" run --time-limit 30 -n 1 sh -c \
  './client && env | grep ^PMIX_ >variables; until [ -e completed ]; do sleep 0.1; done' &
wait_until test -s variables
$AS_OTHER env $(cat variables) timeout 10 ./client
client_status=$?
touch completed
wait
echo "exit status of the other user's client: $client_status, expected a failure"
[ $client_status != 0 ]
