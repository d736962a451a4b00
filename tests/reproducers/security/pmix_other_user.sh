#!/bin/bash
# The PMIx namespace, which is the port's only credential, consists of two values that every
# local user can list. CONTROL=1: the second user states a namespace with a different job id.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cc -rdynamic "$PROGRAMS/mpi/pmix_other_user.c" $(pkg-config --cflags --libs pmix) -o client || exit 2
$AS_OWNER "$BANYAN" start --tree a.tree --local-nodes 1 --ppn 2 || exit 2
owner_job=$($AS_OWNER "$BANYAN" run --pmix-client system --tree a.tree --detach -n 2 ./client) || exit 2
$AS_OWNER "$BANYAN" wait --tree a.tree "$owner_job" & wait_pid=$!
sleep 2
STATED_ID=$OWNER_ID $AS_OTHER bash > other.out 2>&1 <<'END'
job_id=$(ps -eo args | awk '$2 == "wait" { print $NF; exit }')
[ -n "$CONTROL" ] && job_id=1
incarnation=$(sed -n 's|.*@banyan-root/||p' /proc/net/unix | head -n 1)
export PMIX_NAMESPACE=$(printf 'banyan-%016x%s' "$job_id" "$incarnation") PMIX_RANK=0
export PMIX_SECURITY_MODE=native PMIX_GDS_MODULE=hash
echo "namespace from ps and /proc/net/unix: $PMIX_NAMESPACE"
for port in $(ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }'); do
  uri="banyan-server.0;tcp4://127.0.0.1:$port"
  PMIX_SERVER_URI41=$uri PMIX_SERVER_URI4=$uri timeout 2 ./client read 2>/dev/null
done
END
wait $wait_pid; status=$?
cat other.out; echo "status of the owner's job: $status (expected 0)"
[ $status = 0 ] && ! grep -q admitted other.out
