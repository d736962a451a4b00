#!/bin/bash
# Without root, the crash of a set-group-ID rank is reported only when its core dump is complete. The program calls
# PR_SET_DUMPABLE, so the test needs no change of fs.suid_dumpable. CONTROL=1 omits the set-group-ID bit. MODE sets another file mode.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c 65536 || exit 77
cat >dumpable.c <<END
#include "$PROGRAMS/jobs/fence_core_dump.c"
#include <sys/prctl.h>
__attribute__((constructor)) static void enable_core_dumps(void) { prctl(PR_SET_DUMPABLE, 1); }
END
compile_source dumpable.c dumpable
[ "$CONTROL" = 1 ] && MODE=755
install -g "$OTHER_ID" -m "${MODE:-2755}" dumpable /dev/shm/rank || exit 2  # $WORK may be mounted with nosuid.
$AS_OWNER timeout 100 "$BANYAN" run --local-nodes 2 --ppn 1 /dev/shm/rank 8192 >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'fence status 1' output || exit 2
