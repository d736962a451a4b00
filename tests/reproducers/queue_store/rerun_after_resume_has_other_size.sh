#!/bin/bash
# An ensemble without -n is interrupted, and its queue is resumed on twice the nodes. The rerun of a failed member, with the
# original command and --member-indexes, must have the size of the other members, or be refused.
# CONTROL=1 doubles the nodes with `nodes add`.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_ensemble() {
  "$BANYAN" run --tree a.tree --detach --members 2 --output none "$@" sh -c \
    'echo $BANYAN_SIZE >size.$BANYAN_MEMBER_INDEX; [ $BANYAN_MEMBER_INDEX = 0 -o -e is_rerun ] || exec sleep 1000'
}
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 2 || exit 2
job_ids=($(submit_ensemble)) && "$BANYAN" wait --tree a.tree "${job_ids[0]}" || exit 2
if [ -z "$CONTROL" ]; then
  "$BANYAN" stop --tree a.tree --keep-queue && "$BANYAN" start --tree a.tree --resume --local-nodes 4 --ppn 2 || exit 2
else
  "$BANYAN" kill --tree a.tree "${job_ids[1]}" && "$BANYAN" nodes add --tree a.tree --local-nodes 2 || exit 2
fi
touch is_rerun
job_id=$(submit_ensemble --member-indexes 1) || { echo "the rerun was refused"; exit 0; }
"$BANYAN" wait --tree a.tree "$job_id" || exit 2
echo "member 0 had $(cat size.0) ranks, and the rerun of member 1 has $(cat size.1)"
cmp -s size.0 size.1 || exit 1
