#!/bin/bash
# A job that succeeds within --time-limit 5s, during a partition of 14 s, must give its launcher status 0 and all of its output.
# CONTROL=1 omits the partition.
source "$(dirname "$0")/../support/launcher_host.sh"
timeout -s KILL 60 $on_launcher_host "$BANYAN" run --tree a.tree -n 1 --time-limit 5s \
  sh -c 'touch started; until [ -e released ]; do sleep 0.05; done; echo result; touch finished' </dev/null >output &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || isolate_launcher_host
touch released
wait_until test -e finished
if [ -z "$CONTROL" ]; then
  sleep 14
  nft delete table inet outage && $on_launcher_host nft delete table inet outage || exit 2
fi
wait $launcher_pid; exit_status=$?
echo "status $exit_status and output '$(cat output)' after $SECONDS s; expected 0 and 'result'"
[ $exit_status = 0 ] && [ "$(cat output)" = result ] || exit 1
