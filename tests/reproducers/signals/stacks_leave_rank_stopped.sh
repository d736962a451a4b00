#!/bin/bash
# A rank is in uninterruptible sleep for 9 s, as on a slow file system, while `status --stacks` runs.
# It must continue afterwards. CONTROL=1 uses `status --ranks`.
source "$(dirname "$0")/../support/common.sh"
cat >model.c <<'END'
#include <unistd.h>
/* vfork keeps the parent in state D until the child exits. */
int main(void) { if (vfork() == 0) { sleep(9); _exit(0); } return 0; }
END
cc model.c -o model && command -v eu-stack gdb >/dev/null || exit 2
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 ./model) || exit 2
sleep 1; option=--stacks; [ -n "$CONTROL" ] && option=--ranks
"$BANYAN" status --tree a.tree $option | tail -n +5 | tee before.txt; grep -q uninterruptible before.txt || exit 2
timeout 40 "$BANYAN" wait --tree a.tree "$job_id"; exit_status=$?
"$BANYAN" status --tree a.tree --ranks | tail -n +5
echo "wait for the 9 s job gave $exit_status (124: not finished after 40 s)"
[ $exit_status = 0 ] || exit 1
