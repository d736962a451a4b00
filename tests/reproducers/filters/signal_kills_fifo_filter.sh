#!/bin/bash
# O4, docs/command-line.md: a filter "reads a pipe, FIFO or pseudo-terminal", and a rank's signal goes
# "not to filters". Here gzip reads the model's stdout from a FIFO, or its log from descriptor 3.
# Expected: after a forwarded SIGUSR1, which the wrapper and the model handle, the log is complete.
. "$(dirname "$0")/../support/common.sh"
export MODEL='trap "seq 1000; exit 0" USR1; seq 1000; touch ready; while :; do sleep 0.1; done'
WRAPPERS=('mkfifo fifo; gzip <fifo >log.gz & sh -c "$MODEL" >fifo; true'
  'exec 3> >(gzip >log.gz); sh -c "$MODEL" >&3; true')
[ "${CONTROL:-0}" = 1 ] && WRAPPERS=('sh -c "$MODEL" > >(gzip >log.gz); true')
result=0
for wrapper in "${WRAPPERS[@]}"; do
  rm -f ready log.gz
  "$BANYAN" run -n 1 --time-limit 20 bash -c "trap : USR1; $wrapper" </dev/null 2>messages &
  launcher_pid=$!
  timeout 20 sh -c 'until [ -e ready ]; do sleep 0.1; done' || exit 2
  sleep 0.5
  kill -USR1 $launcher_pid
  wait $launcher_pid
  exit_status=$?
  line_count=$(zcat log.gz 2>/dev/null | wc -l)
  echo "status $exit_status, $(grep -c ^banyan: messages) warnings, $line_count of 2000 lines: $wrapper"
  [ "$line_count" = 2000 ] || result=1
done
exit $result
