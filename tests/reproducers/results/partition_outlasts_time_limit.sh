#!/bin/bash
# A launcher that is cut off during its job observes the same whether the job succeeds or reaches its --time-limit. It must return the
# status of an unknown outcome, and not one that differs from the tree's. Takes 32 s, because the search's timeout is a constant.
# CONTROL=1 omits the partition.
source "$(dirname "$0")/../support/launcher_host.sh"
timeout -s KILL "${TIMEOUT_S:-60}" $on_launcher_host "$BANYAN" run --tree a.tree -n 1 --time-limit 2s \
  sh -c 'touch started; exec sleep 100' </dev/null &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || isolate_launcher_host
wait $launcher_pid 2>/dev/null; exit_status=$?
logged_status=$("$BANYAN" log --tree a.tree --json | grep job_finished | grep -oP '"exit_status":\K\d+')
expected_status=123; [ -z "$CONTROL" ] || expected_status=124
echo "run: status $exit_status after $SECONDS s, expected $expected_status; the tree: $logged_status, expected 124"
[ "$exit_status $logged_status" = "$expected_status 124" ] || exit 1
