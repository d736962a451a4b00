#!/bin/bash
# A signal spares the filter in `exec > >(gzip > log.gz)`. Here SIGUSR1 arrives while the script
# runs a function with its own redirection, so the shell holds the filter's pipe under a saved descriptor.
# Expected: status 0 and a complete log.gz.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] || REDIRECTION='>model.log'
cat >job.sh <<SCRIPT
trap 'touch signalled' USR1
exec > >(gzip >log.gz)
run_model() { touch started; until [ -e signalled ]; do sleep 0.1; done; }
until [ -e log.gz ]; do sleep 0.1; done
seq 999
run_model $REDIRECTION
echo finished
SCRIPT
"$BANYAN" run -n 1 --time-limit 20 bash job.sh </dev/null & launcher_pid=$!
for _ in $(seq 100); do [ -e started ] && break; sleep 0.1; done
[ -e started ] && kill -USR1 "$launcher_pid" || exit 2
wait "$launcher_pid"
status=$?
line_count=$(zcat log.gz 2>/dev/null | wc -l)
echo "status $status; log.gz has $line_count of 1000 lines"
[ "$status" = 0 ] && [ "$line_count" = 1000 ] || exit 1
