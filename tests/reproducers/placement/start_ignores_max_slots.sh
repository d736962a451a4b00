#!/bin/bash
# A host with max_slots=2 must never get more than 2 ranks. CONTROL=1 gives the same options to a cold launch.
source "$(dirname "$0")/../support/common.sh"
echo 'a slots=1 max_slots=2' >hosts
if [ -n "$CONTROL" ]; then
  "$BANYAN" run --spawn local --hostfile hosts --ppn 8 echo rank
else
  "$BANYAN" start --tree a.tree --spawn local --hostfile hosts --ppn 8 && "$BANYAN" run --tree a.tree echo rank
fi >output.txt
echo "$(wc -l <output.txt) rank(s) ran on the host"
[ "$(wc -l <output.txt)" -le 2 ] || exit 1
