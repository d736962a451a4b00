#!/bin/bash
# If an output file without %t cannot be created, no member may start. CONTROL=1 leaves out --detach.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
mkdir mem0 mem2; option=--detach; [ -n "$CONTROL" ] && option=
"$BANYAN" run --tree a.tree $option --members 3 --output 'mem{member}/log' touch 'started.{member}' >/dev/null; echo "status $?"
sleep 1; started_count=$(ls | grep -c started)
echo "$started_count member(s) ran"
[ "$started_count" = 0 ] || exit 1
