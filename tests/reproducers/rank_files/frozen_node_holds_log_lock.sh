#!/bin/bash
# A node that freezes while it appends to a detached job's shared log keeps the file's lock. This
# script holds that lock instead. Expected: the job ends with all its lines. CONTROL=1 takes no lock.
. "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 1 || exit 2
exec 9>>log
[ "${CONTROL:-0}" = 1 ] || python3 -c 'import fcntl, struct
fcntl.fcntl(9, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))' || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 2 --output log seq 1000000) || exit 2
timeout 35 "$BANYAN" wait --tree a.tree "$job_id"
status=$?
line_count=$(wc -l <log)
exec 9>&-
echo "wait returned $status; log has $line_count of 2000000 lines"
[ "$status" = 0 ] && sort -n log | cmp -s - <(seq 1000000 | sed p) || exit 1
