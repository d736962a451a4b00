#!/bin/bash
# A queue is resumed in a second Slurm allocation on other hosts. Its job gets that allocation's SLURM_JOB_ID,
# so it must not get the first one's node list. CONTROL=1 gives the second allocation the same hosts.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 4
start_slurm
export BANYAN TREE=$WORK/a.tree
cat >job_script <<'SCRIPT'
#!/bin/bash
echo "job $SLURM_JOB_ID on $(hostname) has the nodes ${SLURM_JOB_NODELIST-}" >variables
[ -z "$SLURM_JOB_NODELIST" ] || scontrol show hostnames "$SLURM_JOB_NODELIST" | grep -qx "$(hostname)" || touch has_wrong_nodes
"$BANYAN" run -n 2 hostname
SCRIPT
cat >first_script <<'SCRIPT'
#!/bin/bash
"$BANYAN" start --tree "$TREE" --ppn 2 && "$BANYAN" nodes drain --tree "$TREE" --node-indexes 0-1 &&
  "$BANYAN" run --tree "$TREE" --detach --no-wait -n 1 --output job_output bash job_script >job_id &&
  "$BANYAN" stop --tree "$TREE" --keep-queue && touch is_stopped
SCRIPT
cat >second_script <<'SCRIPT'
#!/bin/bash
"$BANYAN" start --tree "$TREE" --ppn 2 --resume && { "$BANYAN" wait --tree "$TREE" "$(cat job_id)"; echo $? >wait_status; }
"$BANYAN" stop --tree "$TREE"
SCRIPT
sbatch --quiet --nodelist n1,n2 --nodes 2 --ntasks 8 first_script || exit 2
wait_until test -e is_stopped
[ -z "$CONTROL" ] && hosts=n3,n4 || hosts=n1,n2
sbatch --quiet --nodelist $hosts --nodes 2 --ntasks 8 second_script || exit 2
wait_until test -s wait_status
cat variables job_output; echo "wait: $(cat wait_status)"
[ ! -e has_wrong_nodes ] || exit 1
