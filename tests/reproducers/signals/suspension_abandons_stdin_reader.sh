#!/bin/bash
# With --stdin all, the time of a Ctrl-Z counts towards the 10 s after which a lagging rank loses its input.
# CONTROL=1 does not suspend the job.
. "$(dirname "$0")/../support/common.sh"
head -c 40M /dev/zero >input
cat >rank.sh <<'SH'
if [ "$BANYAN_RANK" = 0 ]; then
  head -c 16M >/dev/null; touch ahead
else
  for _ in $(seq 50); do sleep 0.1; done  # 5 s of computation
fi
wc -c
SH
"$BANYAN" run --local-nodes 1 --ppn 2 --stdin all --time-limit 60 sh rank.sh <input >output 2>&1 &
launcher_pid=$!
wait_until test -e ahead
sleep 0.5
[ "$CONTROL" = 1 ] || { kill -TSTP $launcher_pid; sleep 8; kill -CONT $launcher_pid; }
wait $launcher_pid && exit 0
cat output
grep -q 'lost part of its stdin' output && exit 1
exit 2
