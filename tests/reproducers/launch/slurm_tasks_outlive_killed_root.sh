#!/bin/bash
# slurmd on n2 hangs, and the root is killed while the step is stalled. 30 s later, no process of the
# launch may remain. CONTROL=1 sends SIGTERM to the launcher instead.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_slurm
cat > job <<END
kill -STOP $(cat slurmd.n2.pid)
$BANYAN run true & echo \$! > launcher_pid
until [ -e finished ]; do sleep 0.1; done
END
salloc --quiet --nodes=3 sh job &
has_stalled_tasks() { [ -s launcher_pid ] && [ "$(pgrep -cf '^[^ ]*banyan slurm-task')" -ge 2 ]; }
wait_until has_stalled_tasks
root_pid=$("$BANYAN" status | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
if [ "$CONTROL" = 1 ]; then kill -TERM "$(cat launcher_pid)"; else kill -KILL "$root_pid"; fi || exit 2
for _ in $(seq 150); do sleep 0.2; pgrep -ax banyan > processes || break; done
kill -CONT "$(cat slurmd.n2.pid)"; touch finished
cat processes
echo "$(wc -l < processes) banyan processes remain (expected 0)"
[ ! -s processes ] || exit 1
