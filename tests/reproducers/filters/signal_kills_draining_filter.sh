#!/bin/bash
# A signal spares the filter in `model > >(filter)`. Here the model has exited, its filter still
# has input to process, and the script's next step gets SIGUSR1. Expected: log.gz is complete.
. "$(dirname "$0")/../support/common.sh"
cat >job.sh <<'SCRIPT'
trap 'touch signalled' USR1
compress_later() { until [ -e signalled ]; do sleep 0.1; done; gzip; }
/usr/bin/seq 1000 > >(compress_later >first.gz)
{ seq 1000; } > >(touch filter_started; compress_later >log.gz)
until [ -e filter_started ] && [ -e first.gz ]; do sleep 0.1; done
sh -c 'touch started; until [ -e signalled ]; do sleep 0.1; done'
true
SCRIPT
"$BANYAN" run -n 1 --time-limit 20 bash job.sh </dev/null & launcher_pid=$!
for _ in $(seq 100); do [ -e started ] && break; sleep 0.1; done
if [ "${CONTROL:-0}" = 1 ]; then touch signalled; else kill -USR1 "$launcher_pid"; fi
wait "$launcher_pid" || exit 2
line_count=$(zcat log.gz 2>/dev/null | wc -l)
echo "log.gz has $line_count of 1000 lines, and first.gz $(zcat first.gz | wc -l)"
[ "$line_count" = 1000 ] || exit 1
