#!/bin/bash
# A node needs 8 open files per rank. The files that a running job keeps open beyond that must not
# fail a later job. Expected: both jobs succeed, and every file is complete.
. "$(dirname "$0")/../support/common.sh"
ulimit -n 4096 && "$BANYAN" start --tree a.tree --local-nodes 1 --ppn 480 || exit 2
exec 9>gate && flock 9 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 300 --output out.%t --error err.%t \
  sh -c 'echo first; flock -s gate echo second; echo third >&2') || exit 2
timeout 30 sh -c 'until [ "$(cat out.* | wc -l)" = 300 ]; do sleep 0.1; done' || exit 2
timeout 30 "$BANYAN" run --tree a.tree -n 180 sh -c 'echo started; exec flock -s gate true' </dev/null >log &
launcher_pid=$!
while kill -0 "$launcher_pid" && [ "$(wc -l <log)" != 180 ]; do sleep 0.1; done
flock -u 9
wait "$launcher_pid" && timeout 30 "$BANYAN" wait --tree a.tree "$job_id" || exit 1
[ "$(cat out.* err.* | wc -l)" = 900 ] || exit 1
