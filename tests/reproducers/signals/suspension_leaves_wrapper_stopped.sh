#!/bin/bash
# After Ctrl-Z and fg, a rank's wrapper sg (likewise su and runuser) stays stopped, so the job never ends.
# CONTROL=1 does not suspend the job.
. "$(dirname "$0")/../support/common.sh"
sg "$(id -gn)" true || exit 2
for _ in 1 2 3 4; do
  rm -f ready.*
  "$BANYAN" run --local-nodes 2 --ppn 8 --time-limit 8 \
    sg "$(id -gn)" 'touch ready.$BANYAN_RANK; exec sleep 2' >output 2>&1 </dev/null &
  launcher_pid=$!
  for rank in $(seq 0 15); do wait_until test -e ready.$rank; done
  sleep 0.3
  [ "$CONTROL" = 1 ] || { kill -TSTP $launcher_pid; sleep 0.5; kill -CONT $launcher_pid; }
  wait $launcher_pid && continue
  cat output
  grep -q 'stopped: rank' output && exit 1
  exit 2
done
