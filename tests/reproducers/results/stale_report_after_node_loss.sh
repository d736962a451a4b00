#!/bin/bash
# A job that needs all nodes of a resident tree runs twice with the same --report and --trace,
# and one node dies in between. Expected: the report has the second run's status.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree -n 4 --report report.json sh -c 'echo $BANYAN_DAEMON_PID > daemon.$BANYAN_RANK' || exit 2
[ "${CONTROL:-0}" = 1 ] || { kill -KILL "$(cat daemon.3)" || exit 2; sleep 2; }
"$BANYAN" run --tree a.tree -n 4 --report report.json false; exit_status=$?
reported_status=$(python3 -c 'import json; print(json.load(open("report.json"))["exit_status"])')
echo "the run's status is $exit_status; report.json has exit_status '$reported_status'"
[ "$reported_status" = "$exit_status" ] || exit 1
