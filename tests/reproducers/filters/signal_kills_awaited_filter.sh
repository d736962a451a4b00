#!/bin/bash
# Known issue: see docs/known-issues.md.
# The input of a filter has ended, and the script waits for that filter when SIGUSR1 arrives. It
# then looks like `model <<EOF`. Expected: log.gz is complete. CONTROL=1 sends no signal.
. "$(dirname "$0")/../support/common.sh"
cat >job.sh <<'SCRIPT'
trap 'touch signalled' USR1
{ seq 1000; } > >(until [ -e signalled ]; do sleep 0.1; done; gzip >log.gz)
: >started
wait $!
true
SCRIPT
"$BANYAN" run -n 1 --time-limit 20 bash job.sh </dev/null & launcher_pid=$!
for _ in $(seq 100); do [ -e started ] && break; sleep 0.1; done
if [ "${CONTROL:-0}" = 1 ]; then touch signalled; else kill -USR1 "$launcher_pid"; fi
wait "$launcher_pid" || exit 2
line_count=$(zcat log.gz 2>/dev/null | wc -l)
echo "log.gz has $line_count of 1000 lines"
[ "$line_count" = 1000 ] || exit 1
