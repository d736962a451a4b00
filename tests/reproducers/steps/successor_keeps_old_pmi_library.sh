#!/bin/bash
# A job submits its successor, and the tree is upgraded to another prefix as the runbook says. The successor's
# I_MPI_PMI_LIBRARY still names the old prefix, which has been removed. CONTROL=1 submits it from this shell.
. "$(dirname "$0")/../support/common.sh"
mkdir -p old/bin old/lib && cp "$BANYAN" old/bin && cp -a "$PREFIX/lib/banyan" old/lib || exit 2
export OLD_BANYAN=$WORK/old/bin/banyan TREE=$WORK/a.tree
cat >submit_successor <<'SCRIPT'
"$OLD_BANYAN" nodes drain --tree "$TREE" --node-indexes 0 &&
  "$OLD_BANYAN" run --tree "$TREE" --detach --no-wait --output library_path printenv I_MPI_PMI_LIBRARY >successor_id
SCRIPT
"$OLD_BANYAN" start --tree "$TREE" --local-nodes 1 --ppn 1 || exit 2
if [ "$CONTROL" = 1 ]; then sh submit_successor; else "$OLD_BANYAN" run --tree "$TREE" sh submit_successor; fi </dev/null || exit 2
"$OLD_BANYAN" stop --tree "$TREE" --keep-queue && rm -r old || exit 2
"$BANYAN" start --tree "$TREE" --resume --local-nodes 1 --ppn 1 && "$BANYAN" wait --tree "$TREE" "$(cat successor_id)" || exit 2
echo "I_MPI_PMI_LIBRARY=$(cat library_path); expected a file of $PREFIX"
[ -e "$(cat library_path)" ]
