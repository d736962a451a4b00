#!/bin/bash
# With a task prolog, a launch with a missing program starts the other ranks and empties the earlier run's output.
# CONTROL=1 omits the prolog.
. "$(dirname "$0")/../support/common.sh"
[ "$CONTROL" = 1 ] || options=(--task-prolog /bin/true)
echo earlier >log.0
timeout 30 "$BANYAN" run --local-nodes 1 --ppn 2 "${options[@]}" --output log.%t -n 1 touch ran : -n 1 missing_program </dev/null
[ $? = 127 ] || exit 2
echo "files: $(ls | xargs); log.0 has '$(cat log.0)', expected 'earlier' and no file 'ran'"
[ ! -e ran ] && [ "$(cat log.0)" = earlier ] || exit 1
