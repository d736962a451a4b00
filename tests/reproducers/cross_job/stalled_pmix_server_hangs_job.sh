#!/bin/bash
# Known issue: see docs/known-issues.md.
# banyan-pmix is stopped before a fence of libpmix's clients. The job must continue or fail within 15 s.
# CONTROL=1 does not stop it.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
find_server() { [ -s daemon_pid ] && server_pid=$(pgrep -x -P "$(cat daemon_pid)" banyan-pmix); }
"$BANYAN" run --pmix-client system --time-limit 20 -n 1 sh -c 'echo $BANYAN_DAEMON_PID >daemon_pid
  exec ./pmix_steps init fence print:ready sleep:3 fence finalize' </dev/null >output 2>&1 &
launcher_pid=$!
wait_until grep -q ready output
wait_until find_server
[ "$CONTROL" = 1 ] || kill -STOP "$server_pid" || exit 2
wait $launcher_pid
[ $? != 124 ]
