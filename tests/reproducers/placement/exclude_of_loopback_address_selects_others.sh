#!/bin/bash
# The hosts 127.0.0.1, 127.0.0.2 and 127.0.0.3 are separate nodes. `--exclude 127.0.0.1` and `nodes drain 127.0.0.1` select all three.
# CONTROL=1 uses 127.0.0.5 in place of 127.0.0.1.
. "$(dirname "$0")/../support/resident_tree.sh"
address=127.0.0.1; is_control && address=127.0.0.5
hosts=(--spawn local --hosts $address,127.0.0.2,127.0.0.3 --ppn 1)
count_ranks() { timeout 30 "$BANYAN" run "$@" echo rank | wc -l; }
excluded_count=$(count_ranks "${hosts[@]}" --exclude $address)
"$BANYAN" start --tree a.tree "${hosts[@]}" && "$BANYAN" nodes drain --tree a.tree $address || exit 2
drained_count=$(count_ranks --tree a.tree -n 2)
echo "ranks after --exclude and after the drain: $excluded_count $drained_count; expected 2 2"
[ "$excluded_count $drained_count" = "2 2" ]
