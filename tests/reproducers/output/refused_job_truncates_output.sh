#!/bin/bash
# A run that the root refuses for its size, or because the tree is stopping, must leave its --output and --error files unchanged.
# Its report must describe the refusal. CONTROL=1 only has the launcher refuse a run.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
failure_count=0
check_refused_run() {
  echo previous | tee output.txt error.txt >report.json
  "$BANYAN" run --tree a.tree --output output.txt --error error.txt --report report.json "$@" true
  [ $? = 125 ] || exit 2
  [ "$(cat output.txt error.txt)" = $'previous\nprevious' ] && grep -q '"exit_status": 125' report.json && return
  echo "wrong files after: $*"; failure_count=$((failure_count + 1))
}
"$BANYAN" start --tree a.tree --spawn local --hosts a,b,c --ppn 1 || exit 2
# An accepted run truncates the file before its rank starts.
echo previous >output.txt
"$BANYAN" run --tree a.tree -n 1 --output output.txt test ! -s output.txt || exit 1
if [ -n "$CONTROL" ]; then
  "$BANYAN" run --tree a.tree -n 1 sh -c 'kill -KILL $BANYAN_DAEMON_PID'
  check_refused_run -n 3
else
  check_refused_run -n 2 --ppn 2
  check_refused_run -n 4 --oversubscribe
  "$BANYAN" run --tree a.tree --detach -n 1 sh -c 'trap "touch stopping" TERM; touch started; until [ -e checked ]; do sleep 0.05; done' || exit 2
  wait_until test -e started
  "$BANYAN" stop --tree a.tree &
  wait_until test -e stopping
  check_refused_run -n 1
  touch checked; wait
fi
[ $failure_count = 0 ] || exit 1
