#!/bin/bash
# A rank of member 0 exits with 3 while the root is paused and replaced. Member 1 exits with 7 after the failover,
# and member 0 ends last. Expected: status 3, that of the first member to fail. CONTROL=1 omits the pause.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
"$BANYAN" run --tree a.tree --members 2 -n 4 --on-failure continue --time-limit 60 sh -c '
  touch started.$BANYAN_MEMBER_INDEX.$BANYAN_RANK
  until [ -e trigger ]; do sleep 0.05; done
  case $BANYAN_MEMBER_INDEX.$BANYAN_RANK in
    0.0) exit 3;;
    0.*) sleep 8;;
    1.*) sleep 6; exit 7;;
  esac' & launcher_pid=$!
until [ "$(find . -name 'started.*' | wc -l)" = 4 ]; do kill -0 $launcher_pid || exit 2; sleep 0.05; done
sleep 0.5
[ -n "$CONTROL" ] || kill -STOP "$root_pid" || exit 2
touch trigger
[ -n "$CONTROL" ] || { sleep 2.5; kill -CONT "$root_pid"; }
wait $launcher_pid; exit_status=$?
echo "status $exit_status, expected 3"
case $exit_status in 3) ;; 7) exit 1;; *) exit 2;; esac
