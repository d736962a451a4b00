#!/bin/bash
# Members 2, 1 and 0 fail in that order while their launcher has no root. Expected: the status of member 2.
# First the failures precede the election, and then they follow it while the launcher's relay is stopped.
# CONTROL=1 omits the faults.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
wait_until() { for _ in $(seq 600); do "$@" && return; sleep 0.05; done; echo "setup timed out: $*"; exit 2; }
send_signal() { [ -n "$CONTROL" ] || kill "$@" || exit 2; }
has_job_count() { [ "$("$BANYAN" jobs --tree "$tree" | grep -c " $1 ")" = "$2" ]; }
failure_count=0
for fault in paused_root stopped_relay; do
  tree=$fault.tree
  "$BANYAN" start --tree $tree --local-nodes 3 --ppn 1 || exit 2
  root_pid=$("$BANYAN" status --tree $tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
  rm -f trigger.*; mkfifo trigger.{0,1,2}
  "$BANYAN" run --tree $tree --members 3 -n 3 --time-limit 60 \
    sh -c 'read -r status < trigger.$BANYAN_MEMBER_INDEX; exit $status' & launcher_pid=$!
  wait_until has_job_count running 3
  if [ $fault = paused_root ]; then
    send_signal -STOP "$root_pid"
    for member in 2 1 0; do echo 1$member > trigger.$member; sleep 0.4; done
    send_signal -KILL "$root_pid"
  else
    relay_pid=$(pgrep -P $launcher_pid) || exit 2
    send_signal -STOP "$relay_pid"; send_signal -KILL "$root_pid"
    for member in 2 1 0; do echo 1$member > trigger.$member; wait_until has_job_count finished $((3 - member)); done
    send_signal -CONT "$relay_pid"
  fi
  wait $launcher_pid; exit_status=$?
  echo "$fault: status $exit_status, expected 12"
  case $exit_status in 12) ;; 10 | 11) failure_count=$((failure_count + 1));; *) exit 2;; esac
done
[ $failure_count = 0 ] || exit 1
