#!/bin/bash
# All ranks of a bound job have exited, but its launcher's stdout is not read.
# Expected: another job starts on the idle node, as it does if the first job is unbound.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
mkfifo output.fifo && exec 3<>output.fifo || exit 2
[ "${CONTROL:-0}" = 1 ] && options=() || options=(--bind-to core)
"$BANYAN" run --tree a.tree -n 1 "${options[@]}" sh -c 'seq 400000; touch exited' >output.fifo 3>&- &
launcher_pid=$!
for _ in $(seq 100); do [ -e exited ] || sleep 0.1; done
"$BANYAN" run --tree a.tree -n 1 --time-limit 10 true; exit_status=$?
{ kill -KILL $launcher_pid; wait $launcher_pid; } 2>/dev/null
[ -e exited ] || exit 2
echo "the second job's status is $exit_status, expected 0"
[ "$exit_status" = 0 ] || exit 1
