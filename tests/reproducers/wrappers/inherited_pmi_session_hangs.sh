#!/bin/bash
# The process that has initialized PMI exits, and another one enters a barrier after the rank's death is reported. The job must end
# before its time limit. CONTROL=1 uses --on-failure auto.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && policy=auto || policy=continue
"$BANYAN" run --local-nodes 2 --ppn 1 --on-failure $policy --time-limit 15 bash -c '
  send_command() { echo "cmd=$*" >&$PMI_FD; read -u $PMI_FD; }
  (send_command init pmi_version=1 pmi_subversion=1); sleep 5; send_command barrier_in; send_command finalize' </dev/null
[ $SECONDS -lt 15 ]
