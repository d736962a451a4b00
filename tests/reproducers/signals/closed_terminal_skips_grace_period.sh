#!/bin/bash
# When a terminal closes, the shell and then the kernel each send SIGHUP to the launcher. The ranks must keep their grace
# period. CONTROL=1 omits the second signal.
source "$(dirname "$0")/../support/common.sh"
env --default-signal=HUP "$BANYAN" run -n 1 bash -c 'trap "touch saving; sleep 1; touch saved; exit" HUP; touch ready
  while :; do sleep 0.05; done' </dev/null & launcher_pid=$!
wait_until test -e ready
kill -HUP $launcher_pid
wait_until test -e saving
[ -n "$CONTROL" ] || kill -"${SECOND_SIGNAL:-HUP}" $launcher_pid
wait $launcher_pid; [ $? = 129 ] || exit 2
test -e saved
