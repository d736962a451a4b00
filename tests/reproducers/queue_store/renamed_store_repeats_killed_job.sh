#!/bin/bash
# After a failover on hosts without a shared file system, `kill` and `wait` sync their results to the launch host's event log.
# The power fails, a plain `start` renames the store, and the resume that it prints must not run those jobs.
# CONTROL=1 resumes without the plain `start`.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3
mkdir run
for host in n1 n2 n3; do run_on_host "$host" mount -t tmpfs tmpfs "$WORK/run" || exit 2; done
start_agents
TREE=$WORK/run/a.tree
start_tree() { "$BANYAN" start --tree "$TREE" --hosts n1,n2,n3 --ppn 1 $AGENT_OPTIONS "$@"; }
submit_job() { "$BANYAN" run --tree "$TREE" --detach --no-wait --output none -n 1 sh -c "echo $1 >>starts" 2>/dev/null; }
start_tree && "$BANYAN" nodes drain --tree "$TREE" n1,n2,n3 || exit 2
killed_job=$(submit_job killed) && finished_job=$(submit_job finished) || exit 2
root_pid=$(get_status_field "$TREE" root_pid) && [ -n "$root_pid" ] && kill -KILL "$root_pid" || exit 2
"$BANYAN" kill --tree "$TREE" "$killed_job" && "$BANYAN" nodes resume --tree "$TREE" n1,n2,n3 || exit 2
"$BANYAN" wait --tree "$TREE" "$finished_job" && "$BANYAN" nodes drain --tree "$TREE" n1,n2,n3 || exit 2
queued_job=$(submit_job queued) || exit 2
simulate_power_loss
start_agents

if [ -z "$CONTROL" ]; then
  "$BANYAN" stop --tree "$TREE" && start_tree 2>start_stderr || exit 2
  cat start_stderr
  TREE=$(grep -oP 'start --tree \K\S+' start_stderr) || exit 2
fi
start_tree --resume || exit 2
statuses=$(for job_id in "$killed_job" "$finished_job" "$queued_job"; do timeout 20 "$BANYAN" wait --tree "$TREE" "$job_id"; echo $?; done | xargs)
echo "statuses: $statuses; starts: $(sort starts | xargs); expected: 143 0 0 and finished queued"
[ "$statuses $(sort starts | xargs)" = "143 0 0 finished queued" ] || exit 1
