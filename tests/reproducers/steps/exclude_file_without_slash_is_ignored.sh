#!/bin/bash
# `--exclude bad_hosts.txt` names an existing file, but counts as a host that the job lacks. Ranks run on the listed
# host without a message. CONTROL=1 writes ./bad_hosts.txt.
. "$(dirname "$0")/../support/common.sh"
echo node1 >bad_hosts.txt
if [ "$CONTROL" = 1 ]; then path=./bad_hosts.txt; else path=bad_hosts.txt; fi
"$BANYAN" run --dry-run --hosts node1,node2 --exclude "$path" true >placement 2>messages
cat placement messages
grep -q bad_hosts.txt messages && exit 0
grep -q node2 placement || exit 2
echo "expected no rank on node1, or a message that names the file"
! grep -q node1 placement
