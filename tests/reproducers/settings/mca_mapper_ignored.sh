#!/bin/bash
# `--mca rmaps seq` must place ranks in the host file's order, or be refused. CONTROL=1 uses `--map-by seq`.
source "$(dirname "$0")/../support/common.sh"
options=(--mca rmaps seq); [ "$CONTROL" = 1 ] && options=(--map-by seq)
printf '%s\n' a b a c >hosts
"$BANYAN" run --spawn local "${options[@]}" --hostfile hosts sh -c 'echo $BANYAN_RANK $BANYAN_NODE_INDEX' >output 2>errors
case $? in 0) ;; 2) grep rmaps errors && exit 0; exit 2 ;; *) exit 2 ;; esac
node_indexes=$(sort -n output | cut -d' ' -f2 | xargs)
echo "nodes of ranks 0 to 3: $node_indexes, expected 0 1 0 2"
[ "$node_indexes" = "0 1 0 2" ]
