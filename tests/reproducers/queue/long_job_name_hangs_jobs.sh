#!/bin/bash
# After one ensemble with a long --job-name, `banyan jobs` must still return. CONTROL=1 uses a short name.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 4 || exit 2
name_size=70000; [ -n "$CONTROL" ] && name_size=100
"$BANYAN" run --tree a.tree --job-name "$(head -c $name_size /dev/zero | tr '\0' x)" --members 256 -n 256 true 2>/dev/null
timeout 40 "$BANYAN" jobs --tree a.tree >jobs.txt; exit_status=$?
echo "jobs: status $exit_status, $(wc -l <jobs.txt) line(s)"
[ $exit_status = 0 ] || exit 1
