#!/bin/bash
# Known issue: see docs/known-issues.md.
# In a Slurm job, SIGTERM to the root must end the tree, also after a failover. CONTROL=1 omits the failover.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3
start_slurm
export BANYAN
sbatch --quiet --nodes 3 --ntasks 12 --wrap '"$BANYAN" start --tree a.tree && touch has_started; sleep 1000' || exit 2
wait_until test -e has_started
root_pid=$(get_status_field a.tree root_pid) && [ -n "$root_pid" ] || exit 2
if [ -z "$CONTROL" ]; then
  kill -KILL "$root_pid"
  wait_until grep -q root_recovered a.tree.log
  root_pid=$(get_status_field a.tree root_pid) && [ -n "$root_pid" ] || exit 2
fi
kill -TERM "$root_pid" || exit 2
sleep 10
"$BANYAN" status --tree a.tree 2>/dev/null && { echo "the tree is running 10 s after SIGTERM to its root"; exit 1; }
echo "the tree has ended"
