#!/bin/bash
# B15: a libbanyan program is killed, and its wrapper continues. The fence must fail within 10 s, and the job must get the
# wrapper's status. CONTROL=1 lets the wrapper exit at once.
source "$(dirname "$0")/../common.sh"; build wrapped_crash
# Arguments: the mode of wrapped_crash.c, the failure policy, the expected outcome.
check_outcome() {
  mkdir "$1-$2" && cd "$1-$2" || exit 2
  "$B" run --time-limit 60 --on-failure "$2" --local-nodes 2 --ppn 1 sh -c "
    ../wrapped_crash $1 && status=0 || status=7
    touch ended
    until [ -e finalized ] || [ '$CONTROL' = 1 ]; do sleep 0.1; done
    exit \$status"
  local exit_status=$?
  local outcome="$(cat outcome) status $exit_status"
  echo "$1, $2: $outcome; expected $3"
  [ "$outcome" = "$3" ] || touch ../failed
}
check_outcome crash auto 'fence 1 death 1 status 7' &
if [ "$CONTROL" != 1 ]; then
  check_outcome crash abort 'fence 1 death 1 status 7' &
  check_outcome entered continue 'fence 1 death 1 status 7' &
  check_outcome aborted auto 'fence 1 death 1 status 1' &
  check_outcome finalize auto 'fence 0 death 0 status 0' &
fi
wait
[ ! -e failed ]
