#!/bin/bash
# `log --follow FILE` prints the result of a cold launch that could not start its daemon, and then never returns.
# CONTROL=1 starts the daemon.
. "$(dirname "$0")/../support/namespaces.sh"
options=(--hosts n1 --ssh-command false); is_control && options=(--local-nodes 1)
"$BANYAN" run "${options[@]}" --log run.log -n 1 true
grep -q job_finished run.log || exit 2
timeout 5 "$BANYAN" log --follow run.log; exit_status=$?
echo "log --follow: status $exit_status (124: still running after 5 s); expected 0"
[ $exit_status = 0 ]
