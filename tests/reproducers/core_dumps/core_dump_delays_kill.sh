#!/bin/bash
# `kill` must send SIGKILL after 5 s, also to a rank that dumps core. A sparse mapping makes the dump slow. CONTROL=1 disables core files.
. "$(dirname "$0")/../support/common.sh"
compile_program survivor_abort_truncates_core
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
core_limit=65536; [ "$CONTROL" = 1 ] && core_limit=0
ulimit -c $core_limit || exit 77
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --on-failure continue -n 1 sh -c './survivor_abort_truncates_core 1 finalize; touch crashed; sleep 60' \
  : -n 1 ./survivor_abort_truncates_core 8000 finalize) || exit 2
wait_until test -e crashed
SECONDS=0
"$BANYAN" kill --tree a.tree "$job_id" || exit 2
echo "kill returned after $SECONDS s; expected at most 7"
[ $SECONDS -le 7 ]
