#!/bin/bash
# The installation of a running tree is moved. Jobs and failovers still work, but `nodes add` from the new path
# executes the old one. CONTROL=1 omits the move.
. "$(dirname "$0")/../support/common.sh"
mkdir -p first/bin first/lib && cp "$BANYAN" first/bin && cp -a "$PREFIX/lib/banyan" first/lib || exit 2
first/bin/banyan start --tree a.tree --local-nodes 1 || exit 2
directory=first
[ "$CONTROL" = 1 ] || { directory=second; mv first second; }
"$directory/bin/banyan" run --tree a.tree -n 1 true </dev/null || exit 2
"$directory/bin/banyan" nodes add --tree a.tree --local-nodes 1; exit_status=$?
echo "nodes add: status $exit_status; expected 0"
[ "$exit_status" = 0 ]
