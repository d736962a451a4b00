#!/bin/bash
# Known issue: see docs/known-issues.md.
# --time-limit includes the search for the root, so a launcher that is cut off during its job must return 124 soon after the limit.
# CONTROL=1 omits the partition.
source "$(dirname "$0")/../support/launcher_host.sh"
timeout -s KILL "${TIMEOUT_S:-15}" $on_launcher_host "$BANYAN" run --tree a.tree -n 1 --time-limit 2s \
  sh -c 'touch started; exec sleep 100' </dev/null &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || isolate_launcher_host
wait $launcher_pid 2>/dev/null; exit_status=$?
echo "with --time-limit 2s: status $exit_status after $SECONDS s; expected 124 (137 is this script's timeout)"
[ $exit_status = 124 ] || exit 1
