#!/bin/bash
# Members 2, 0 and 1 fail in that order, at least 0.3 s apart, while the root of a cold launch is paused. The status must be that of member 2.
# Member 0 has another rank that exits first, so that the root reads its node's socket first. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
has_exited() { [ ! -e "/proc/$(cat "pid.$1")" ]; }
"$BANYAN" run --local-nodes 3 --members 3 -n 6 --time-limit 60 --log events.log sh -c '
  name=$BANYAN_MEMBER_INDEX.$BANYAN_RANK; echo $$ >pid.$name
  until [ -e trigger.$name ]; do sleep 0.02; done
  exit $((BANYAN_RANK ? 0 : 10 + BANYAN_MEMBER_INDEX))' & launcher_pid=$!
for name in {0,1,2}.{0,1}; do wait_until test -s pid.$name; done
wait_until test -s events.log
root_pid=$(sed -n '1s/.*"source":"[^"]*:\([0-9]*\)".*/\1/p' events.log); [ -n "$root_pid" ] || exit 2
[ -n "$CONTROL" ] || kill -STOP "$root_pid" || exit 2
for name in 0.1 2.0 0.0 1.0; do touch trigger.$name; wait_until has_exited $name; sleep 0.3; done
[ -n "$CONTROL" ] || kill -CONT "$root_pid"
wait $launcher_pid; exit_status=$?
echo "status $exit_status, expected 12"
case $exit_status in 12) ;; 10 | 11) exit 1;; *) exit 2;; esac
