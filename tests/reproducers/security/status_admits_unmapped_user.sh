#!/bin/bash
# If banyan runs as user 65534 of a user namespace, its status socket answers another user.
# CONTROL=1 maps the job's user to 1000.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
mapped_id=$([ "$CONTROL" = 1 ] && echo 1000 || echo 65534)
IN_NAMESPACE="unshare --map-user=$mapped_id --map-group=$mapped_id"
$AS_OWNER $IN_NAMESPACE "$BANYAN" run --time-limit 30 -n 1 sh -c 'touch started; until [ -e completed ]; do sleep 0.1; done' &
wait_until test -e started
$AS_OWNER $IN_NAMESPACE "$BANYAN" status --json | grep -c live_nodes >owner_count
$AS_OTHER $IN_NAMESPACE "$BANYAN" status --json | grep -c live_nodes >other_count
$AS_OTHER /usr/bin/python3 -c '
import re, socket
client = socket.socket(socket.AF_UNIX)
client.connect("\0" + re.search("@(banyan/.*)", open("/proc/net/unix").read())[1])
print(len(client.recv(1)))' >byte_count || exit 2
touch completed
wait
grep . owner_count other_count byte_count
[ "$(cat owner_count other_count byte_count | xargs)" = "1 0 0" ]
