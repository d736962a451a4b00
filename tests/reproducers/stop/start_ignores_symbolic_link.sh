#!/bin/bash
# `start` through a symbolic link to an empty or missing file must write the tree file at the target, beside its event log.
# CONTROL=1 gives `start` the targets' paths.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
touch empty.tree
status=0
for name in empty missing; do
  ln -s $name.tree $name-link.tree || exit 2
  path=$name-link.tree; [ -n "$CONTROL" ] && path=$name.tree
  "$BANYAN" start --tree $path --local-nodes 2 && "$BANYAN" run --tree $name.tree -n 1 true || status=1
done
exit $status
