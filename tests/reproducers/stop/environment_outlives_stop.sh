#!/bin/bash
# A job is submitted while the file system is full for the root's last write, so that `run --detach` stores it itself.
# Its environment must leave the queue store at `stop`. CONTROL=1 never fills the file system.
. "$(dirname "$0")/../support/resident_tree.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
TREE=disk/a.tree
"$BANYAN" start --tree $TREE --local-nodes 1 --ppn 1 || exit 2
if [ -z "$CONTROL" ]; then
  cat /dev/zero >disk/filler 2>/dev/null
  PADDING=$(head -c 20000 /dev/zero | tr '\0' x) "$BANYAN" run --tree $TREE --detach --output none true >/dev/null 2>&1
  sleep 2
  rm disk/filler
fi
job_id=$(ACCESS_TOKEN=value-of-the-token "$BANYAN" run --tree $TREE --detach --output none true) || exit 2
"$BANYAN" wait --tree $TREE "$job_id" || exit 2
sleep 5
"$BANYAN" stop --tree $TREE || exit 2
grep -rl value-of-the-token $TREE.queue && { echo "the finished job's environment is still in the store after stop"; exit 1; }
echo "the store has no environment"
