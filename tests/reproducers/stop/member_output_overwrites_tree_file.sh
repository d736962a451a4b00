#!/bin/bash
# No option may overwrite a tree file or its event log, also not through a member other than the first.
# CONTROL=1 names the tree so that the first member's pattern matches.
source "$(dirname "$0")/../support/common.sh"
tree=run1; [ -n "$CONTROL" ] && tree=run0
"$BANYAN" start --tree $tree --local-nodes 2 || exit 2
cp -p $tree backup.tree; sleep 0.2
"$BANYAN" run --tree $tree --members 2 --output 'run{member}.log' true 2>/dev/null; echo "output in the event log: status $?"
"$BANYAN" run --tree $tree --members 2 --output 'run{member}' echo forecast 2>/dev/null; echo "output in the tree file: status $?"
echo "the log has $(grep -c tree_started $tree.log) tree_started event(s); the tree file begins with '$(head -c 19 $tree)'"
cmp -s $tree backup.tree && grep -q tree_started $tree.log
