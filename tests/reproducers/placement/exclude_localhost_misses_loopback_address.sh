#!/bin/bash
# The host 127.0.1.1 is the launch host, but --exclude localhost leaves it in the job. CONTROL=1 lists it as 127.0.0.1.
. "$(dirname "$0")/../support/resident_tree.sh"
address=127.0.1.1; is_control && address=127.0.0.1
"$BANYAN" run --spawn local --hosts $address,n1 --ppn 1 --exclude localhost echo started >output || exit 2
echo "$(wc -l <output) rank(s); expected 1"
[ "$(wc -l <output)" = 1 ]
