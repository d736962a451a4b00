#!/bin/bash
# The only running job holds all slots and waits for an attached job that it has submitted with --after a queued job.
# The deadlock must end, as by a refusal with 125. CONTROL=1 omits --after.
. "$(dirname "$0")/../support/resident_tree.sh"
export BANYAN
cat >job_script <<'SCRIPT'
prepare_job=$("$BANYAN" run --tree a.tree --detach --no-wait --output none true) || exit 2
[ -n "$CONTROL" ] || dependency="--after $prepare_job"
"$BANYAN" run --tree a.tree $dependency true
SCRIPT
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --output job_output bash job_script) || exit 2
timeout 30 "$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
cat job_output; "$BANYAN" jobs --tree a.tree
echo "wait: $wait_status"
[ "$wait_status" != 124 ] || exit 1
