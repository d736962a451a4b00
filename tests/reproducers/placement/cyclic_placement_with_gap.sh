#!/bin/bash
# A long cyclic placement must be recognized, which sets I_MPI_NODEMAP_ALGORITHM, also if the job omits
# a node in the middle of the tree. CONTROL=1 omits the last node.
. "$(dirname "$0")/../support/common.sh"
host=b; [ "$CONTROL" = 1 ] && host=c
"$BANYAN" start --tree a.tree --spawn local --hosts a,b,c --ppn 100 || exit 2
"$BANYAN" run --tree a.tree --exclude $host -n 200 --distribution cyclic sh -c 'echo "$I_MPI_NODEMAP_ALGORITHM"' >output || exit 2
echo "I_MPI_NODEMAP_ALGORITHM is '$(sort -u output)'; expected pmi_alltoall"
[ "$(sort -u output)" = pmi_alltoall ]
