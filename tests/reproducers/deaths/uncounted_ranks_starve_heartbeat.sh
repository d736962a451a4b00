#!/bin/bash
# 1,024 ranks on one CPU, 60% of whose time is stolen, compute from 4 s after the launch, and starve the heartbeats of an
# unprivileged daemon. Expected: no node is declared dead. With CONTROL=1 they wait until all have existed for 1.2 s.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cc -O2 "$PROGRAMS/jobs/ranks_starve_heartbeat.c" -o compute || exit 2
cpu=$(sed -n 's/^Cpus_allowed_list:\s*\([0-9]*\).*/\1/p' /proc/self/status)
if [ "$CONTROL" = 1 ]; then
  (until [ "$(pgrep --count --exact compute)" = 1024 ]; do sleep 0.1; done; sleep 1.2; touch started) &
else
  touch started
fi
taskset -c "$cpu" "$SUPPORT/../../../tools/steal_cpu_time.py" \
  $AS_OWNER "$BANYAN" run -n 1024 --members 64 --log events ./compute $(($(date +%s) + 4)) 16 >output && exit 0
"$BANYAN" log events | grep node_failed && exit 1
exit 2
