#!/bin/bash
# On a resident tree, the spawn threads of an earlier job keep their descriptors. A job at the limit of 8 open files per rank plus 64
# then fails with EMFILE. CONTROL=1 omits the earlier job.
# Known issue: see docs/known-issues.md.
# CPUs: 8
. "$(dirname "$0")/../support/common.sh"
echo '#include <banyan.h>
int main(void) { return banyan_init() || banyan_fence(0, 0) || banyan_finalize(); }' >model.c
compile_source model.c model
(ulimit -n 1024; "$BANYAN" start --tree a.tree --local-nodes 1 --ppn 120) || exit 2
[ "$CONTROL" = 1 ] || "$BANYAN" run --tree a.tree -n 96 true </dev/null || exit 2
"$BANYAN" run --tree a.tree -n 120 --time-limit 30 --output log.%t ./model </dev/null || exit 1
