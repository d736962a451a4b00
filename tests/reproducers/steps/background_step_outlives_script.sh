#!/bin/bash
# A background step is not killed when its --reserve script ends with 0. It keeps its slots for --filter-timeout,
# and the member then fails with 125. CONTROL=1 redirects the step's streams.
. "$(dirname "$0")/../support/cross_job.sh"
redirection=$([ "$CONTROL" = 1 ] && echo '>/dev/null 2>&1')
"$BANYAN" run --local-nodes 2 --ppn 2 --reserve 4 --time-limit 150 sh -c "
  \"$BANYAN\" run -n 1 sleep 1000 $redirection &
  \"$BANYAN\" run -n 3 sleep 2 && touch script_ended"
status=$?
[ -e script_ended ] || fail_setup "the script has not reached its end"
echo "exit status $status after $SECONDS s"
[ $status = 0 ] && [ $SECONDS -lt 30 ]
