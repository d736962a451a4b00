#!/bin/bash
# `log --follow FILE` never returns for the log of a cold launch whose processes were all killed.
# CONTROL=1 ends the launch with SIGTERM.
. "$(dirname "$0")/../support/namespaces.sh"
"$BANYAN" run --local-nodes 1 --log run.log -n 1 sh -c 'touch started; exec sleep 100' & launcher_pid=$!
wait_until test -e started; wait_until test -s run.log
if is_control; then signal_processes TERM $launcher_pid; wait $launcher_pid; else simulate_power_loss; fi
timeout 15 "$BANYAN" log --follow run.log; exit_status=$?
echo "log --follow: status $exit_status (124: still running after 15 s)"
[ $exit_status != 124 ]
