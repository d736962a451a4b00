#!/bin/bash
# An attached job whose dependency has already failed is refused with 125, but first empties its --output file.
# CONTROL=1 has the job refused for its size instead.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
"$BANYAN" start "${tree[@]}" --spawn local --hosts a,b --ppn 1 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --output none -n 1 false) || exit 2
"$BANYAN" wait "${tree[@]}" "$job_id"; [ $? = 1 ] || exit 2
echo "earlier result" >products.txt
if [ "$CONTROL" = 1 ]; then options=(--exclude b); else options=(--after "$job_id"); fi
"$BANYAN" run "${tree[@]}" "${options[@]}" -n 2 --output products.txt touch has_run </dev/null
[ $? != 0 ] && [ ! -e has_run ] || exit 2
echo "products.txt has $(wc -c <products.txt) bytes; expected 15"
[ -s products.txt ]
