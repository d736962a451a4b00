#!/bin/bash
# A participant with 4 GiB of memory gets SIGKILL in a fence before the last rank enters. The fence succeeds,
# because the node confirms as live a process whose memory the kernel is still releasing.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_killed_participant
memory_mib=4096; [ "$CONTROL" = 1 ] && memory_mib=1
timeout 100 "$BANYAN" run --local-nodes 2 --ppn 1 ./fence_killed_participant $memory_mib >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'fence status 1' output || exit 2
