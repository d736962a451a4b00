#!/bin/bash
# The hosts share no file system, so the run directory is copied to the same path on each node, for the programs and the tree file.
# After a failover, `stop --keep-queue` and `start --resume` on the launch host must keep the queue, or report that they cannot.
# CONTROL=1 copies only the tree file.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 3
mkdir run
for host in n1 n2 n3; do run_on_host "$host" mount -t tmpfs tmpfs "$WORK/run" || exit 2; done
start_agents
TREE=$WORK/run/a.tree
submit_job() { "$BANYAN" run --tree "$TREE" --detach --no-wait --output none -n 1 sh -c "echo $1 >>starts"; }
"$BANYAN" start --tree "$TREE" --hosts n1,n2,n3 --ppn 1 $AGENT_OPTIONS || exit 2
[ -z "$CONTROL" ] && copied_files=. || copied_files=a.tree
for host in n1 n2 n3; do tar -C run -c "$copied_files" | run_on_host "$host" tar -C "$WORK/run" -x || exit 2; done

"$BANYAN" nodes drain --tree "$TREE" n1,n2,n3 || exit 2
first_job=$(submit_job first) || exit 2
root_pid=$(get_status_field "$TREE" root_pid) && [ -n "$root_pid" ] && kill -KILL "$root_pid" || exit 2
"$BANYAN" nodes resume --tree "$TREE" n1,n2,n3 || exit 2
wait_until grep -qs first starts
sleep 1
"$BANYAN" nodes drain --tree "$TREE" n1,n2,n3 || exit 2
second_job=$(submit_job second 2>submit_stderr) || exit 2
cat submit_stderr

"$BANYAN" stop --tree "$TREE" --keep-queue; stop_status=$?
[ "$stop_status" = 0 ] || { echo "stop --keep-queue has reported the failure with status $stop_status"; exit 0; }
"$BANYAN" start --tree "$TREE" --resume --hosts n1,n2,n3 --ppn 1 $AGENT_OPTIONS || { echo "start --resume has refused the store"; exit 0; }
timeout 20 "$BANYAN" wait --tree "$TREE" "$first_job"
timeout 20 "$BANYAN" wait --tree "$TREE" "$second_job"
echo "starts: $(xargs <starts); expected: first second"
[ "$(xargs <starts)" = "first second" ] || exit 1
