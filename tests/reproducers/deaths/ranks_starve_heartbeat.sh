#!/bin/bash
# Computing ranks on an oversubscribed CPU starve the heartbeat thread of an unprivileged daemon,
# and the healthy node is declared dead. CONTROL=1: the same job as root.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cc -O2 "$PROGRAMS/jobs/ranks_starve_heartbeat.c" -o compute || exit 2
[ -n "$CONTROL" ] && AS_OWNER=
cpu=$(sed -n 's/^Cpus_allowed_list:\s*\([0-9]*\).*/\1/p' /proc/self/status)
# The last case is an ensemble, none of whose members exceeds a limit by itself.
for options in "" "" "--members 64"; do
  start_time=$(date +%s)
  rm -f started
  # The daemon counts the ranks twice a second, and must have seen them all before they compute.
  (until [ "$(pgrep --count --exact compute)" = 1024 ]; do sleep 0.1; done; sleep 1.2; touch started) &
  taskset -c "$cpu" $AS_OWNER "$BANYAN" run -n 1024 $options --log events \
    ./compute $((start_time + 4)) 16 2>stderr
  status=$?
  "$BANYAN" log events | grep node_failed; grep -m 1 banyan: stderr
  echo "run -n 1024 $options: status $status (expected 0)"
  [ $status = 0 ] || exit 1
done
