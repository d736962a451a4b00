#!/bin/bash
# A usage error must leave the previous run's --output file unchanged. CONTROL=1 makes an error that is found earlier.
source "$(dirname "$0")/../support/common.sh"
options=(--report missing/report.json); [ "$CONTROL" = 1 ] && options=(--radix 0)
seq 1000 >log
"$BANYAN" run -n 1 --output log "${options[@]}" true; [ $? = 2 ] || exit 2
echo "the previous output has $(wc -l <log) lines, expected 1000"
[ "$(wc -l <log)" = 1000 ]
