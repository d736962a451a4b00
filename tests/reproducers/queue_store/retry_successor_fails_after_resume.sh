#!/bin/bash
# In its retry, a job submits its successor with `--after $BANYAN_JOB_ID`, while the root's writes to the store fail.
# The job then succeeds, and the power fails. After the resume the successor must run.
# CONTROL=1 submits the successor in the first attempt.
. "$(dirname "$0")/../support/resident_tree.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
export BANYAN TREE=$WORK/disk/a.tree
cat >job_script <<'SCRIPT'
[ -n "$CONTROL" ] || [ "$BANYAN_RETRY_COUNT" = 1 ] || exit 1
touch is_running
until [ -e release ]; do sleep 0.05; done
"$BANYAN" run --tree "$TREE" --detach --output none --after "$BANYAN_JOB_ID" touch successor_has_run >successor_id
SCRIPT
"$BANYAN" start --tree "$TREE" --local-nodes 1 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree "$TREE" --detach --output none --retries 1 bash job_script) || exit 2
wait_until test -e is_running
"$BANYAN" nodes drain --tree "$TREE" --node-indexes 0 || exit 2
# The disk is full for 8 s, after which the root's next attempt to write is 7 s away.
cat /dev/zero >disk/filler 2>/dev/null
PADDING=$(head -c 20000 /dev/zero | tr '\0' x) "$BANYAN" run --tree "$TREE" --detach --no-wait --output none true >/dev/null 2>&1
sleep 8
rm disk/filler
touch release
"$BANYAN" wait --tree "$TREE" "$job_id" && [ -s successor_id ] || exit 2
simulate_power_loss
"$BANYAN" start --tree "$TREE" --resume --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" wait --tree "$TREE" "$job_id"; job_status=$?
timeout 20 "$BANYAN" wait --tree "$TREE" "$(cat successor_id)"; successor_status=$?
echo "job $job_id: $job_status; its successor: $successor_status; expected: 0 and 0"
[ "$job_status $successor_status" = "0 0" ] || exit 1
