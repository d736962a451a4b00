#!/bin/bash
# banyan-pmix is paused for 2.8 s while rank 0 waits for a key that rank 1 commits after 1 s. The get fails.
# CONTROL=1 has no pause. OWNER=undefined names no rank in the get.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
find_server() { [ -s daemon_pid ] && server_pid=$(pgrep -x -P "$(cat daemon_pid)" banyan-pmix); }
# Rank 0 starts the server, and waits in the fence until the script has found it.
exec 3< <("$BANYAN" run --pmix-client system --time-limit 20 -n 2 sh -c 'echo $BANYAN_DAEMON_PID >daemon_pid
  until [ $BANYAN_RANK = 0 ] || [ -e server_found ]; do sleep 0.05; done
  exec ./pmix_steps init fence 0/print:ready 1/sleep:1 1/put:key 0/get:${OWNER:-1}:key1 fence finalize' </dev/null)
wait_until find_server; touch server_found
read -r -u 3 line && [ "$line" = 'rank 0 ready' ] || exit 2
if [ "$CONTROL" != 1 ]; then
  sleep 0.2; kill -STOP "$server_pid" || exit 2; sleep 2.8; kill -CONT "$server_pid"
fi
cat <&3 >output
echo "$(grep get output); expected status=0"
grep -q 'get key1 status=0$' output
