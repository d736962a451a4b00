#!/bin/bash
# A model writes a checkpoint at SIGTERM and exits with 0. Its allocation ends while it runs.
# After the resume it must have a failed attempt and a retry, and its dependent must not start before it has completed.
# CONTROL=1 ends the tree with `stop --keep-queue` in place of `scancel`.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 2
start_slurm
export BANYAN TREE=$WORK/a.tree
cat >model <<'SCRIPT'
trap 'echo checkpoint >>steps; exit 0' TERM
if [ ! -e resumed ]; then touch is_running; sleep 1000 & wait; sleep 5; fi
echo completed >>steps
SCRIPT
cat >first_script <<'SCRIPT'
#!/bin/bash
"$BANYAN" start --tree "$TREE" --ppn 1 || exit
model_job=$("$BANYAN" run --tree "$TREE" --detach --output none -n 1 --retries 1 bash model) &&
  "$BANYAN" run --tree "$TREE" --detach --output none -n 1 --after "$model_job" sh -c 'echo dependent >>steps' >dependent_id
sleep 1000
SCRIPT
cat >second_script <<'SCRIPT'
#!/bin/bash
"$BANYAN" start --tree "$TREE" --ppn 1 --resume && { "$BANYAN" wait --tree "$TREE" "$(cat dependent_id)"; echo $? >wait_status; }
"$BANYAN" stop --tree "$TREE"
SCRIPT
allocation_id=$(sbatch --parsable --nodes 2 --ntasks 8 first_script) || exit 2
wait_until test -e is_running -a -s dependent_id
sleep 1
[ -z "$CONTROL" ] || "$BANYAN" stop --tree "$TREE" --keep-queue || exit 2
scancel "$allocation_id" || exit 2
wait_until are_nodes_idle
touch resumed
sbatch --quiet --nodes 2 --ntasks 8 second_script || exit 2
wait_until test -s wait_status
"$BANYAN" log --tree "$TREE" | grep 'job_retried\|job_finished\|tree_stopping'
echo "steps: $(xargs <steps); expected: checkpoint completed dependent"
[ "$(grep -vx checkpoint steps | xargs)" = "completed dependent" ] || exit 1
