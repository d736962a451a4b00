#!/bin/bash
# The root cannot write its log, and the reader of `stop`'s stderr has exited. `stop` can append the events, so it must return 0 and
# remove the tree file. CONTROL=1 keeps the reader.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
run_banyan() { timeout 10 "$BANYAN" "$1" --tree a.tree "${@:2}"; }
run_banyan start --local-nodes 3 && root_pid=$(run_banyan status --json | grep -oP '"root_pid": *\K[0-9]+') &&
  prlimit --pid "$root_pid" --fsize=0 && job_id=$(run_banyan run --detach --output none -n 1 true) && run_banyan wait "$job_id" || exit 2
if [ "$CONTROL" = 1 ]; then exec 3> >(cat); else exec 3> >(true); wait $!; fi
timeout 10 env --default-signal=PIPE "$BANYAN" stop --tree a.tree 2>&3
status=$?
echo "stop: exit status $status; files: $(echo *)"
[ $status = 0 ] && [ ! -e a.tree ] || exit 1
