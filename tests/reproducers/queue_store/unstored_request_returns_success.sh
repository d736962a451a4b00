#!/bin/bash
# The tree's file system is full during a `run --detach` and a `kill`. The power then fails, and the queue is resumed.
# A command that has returned 0 must keep its effect. CONTROL=1 never fills the file system.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
TREE=$WORK/disk/a.tree
# The variable makes the job's record larger than the free part of a file's last page.
submit_job() { PADDING=$(printf %8000s) "$BANYAN" run --tree "$TREE" --detach --no-wait --output none -n 1 sh -c "echo $1 >>starts"; }
"$BANYAN" start --tree "$TREE" --local-nodes 1 --ppn 1 && "$BANYAN" nodes drain --tree "$TREE" --node-indexes 0 || exit 2
killed_job=$(submit_job killed) || exit 2
is_control || cat /dev/zero >disk/filler 2>/dev/null
submitted_job=$(submit_job submitted); submit_status=$?
for _ in $(seq 16); do  # These events use up the last page of the event log.
  "$BANYAN" run --tree "$TREE" --detach --no-wait --output none -n 1 true >/dev/null 2>&1
done
"$BANYAN" kill --tree "$TREE" "$killed_job"; kill_status=$?
simulate_power_loss
rm -f disk/filler; touch starts

"$BANYAN" start --tree "$TREE" --resume --local-nodes 1 --ppn 1 || exit 2
"$BANYAN" nodes resume --tree "$TREE" --node-indexes 0
for job_id in $killed_job $submitted_job; do timeout 30 "$BANYAN" wait --tree "$TREE" "$job_id"; done
"$BANYAN" stop --tree "$TREE"
echo "run --detach returned $submit_status, and kill $kill_status; jobs that ran: '$(xargs <starts)'; expected 'submitted'"
[ $submit_status = 0 ] && ! grep -qx submitted starts && exit 1
[ $kill_status = 0 ] && grep -qx killed starts && exit 1
exit 0
