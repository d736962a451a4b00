#!/bin/bash
# A killed rank loses only what its runtime buffers. Each rank records, in a mapped file, the
# number of its last line whose write has returned. After a SIGKILL of the launcher, which ends the
# job, its `--output log.%t` file must have that line.
. "$(dirname "$0")/../support/common.sh"
cat >model.py <<'PYTHON'
import itertools, mmap, os
descriptor = os.open("count." + os.environ["BANYAN_RANK"], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 16)
written_count = mmap.mmap(descriptor, 16)
for line_number in itertools.count(1):
    os.write(1, b"%d\n" % line_number)
    written_count[:] = b"%15d\n" % line_number
PYTHON
SIGNAL=KILL
[ "${CONTROL:-0}" = 1 ] && SIGNAL=TERM
for attempt in 1 2 3; do
  rm -f log.* count.*
  "$BANYAN" run -n 4 --time-limit 30 --output 'log.%t' python3 model.py </dev/null &
  launcher_pid=$!
  timeout 20 sh -c 'for rank in 0 1 2 3; do until [ -s log.$rank ]; do sleep 0.1; done; done' || exit 2
  sleep 0.5
  kill -$SIGNAL $launcher_pid
  wait $launcher_pid 2>/dev/null
  sleep 2
  for rank in 0 1 2 3; do
    lost_count=$(($(cat count.$rank) - $(wc -l <log.$rank)))
    [ $lost_count -le 0 ] && continue
    echo "log.$rank lacks the last $lost_count lines that the rank has written"
    exit 1
  done
done
echo "no line is lost"
