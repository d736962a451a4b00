#!/bin/bash
# A rank crashes, and a survivor calls banyan_abort when its fence fails. The job's SIGKILL truncates the core file, which then
# lacks the stack. A sparse mapping makes the dump slow without using disk space. With CONTROL=1 the survivor finalizes instead.
source "$(dirname "$0")/../support/common.sh"; compile_program survivor_abort_truncates_core
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c 65536 || exit 77
action=abort; [ "$CONTROL" = 1 ] && action=finalize
timeout 200 "$BANYAN" run --local-nodes 2 --ppn 1 ./survivor_abort_truncates_core "${MAPPING_GIB:-512}" $action </dev/null
[ $? = 139 ] || exit 2
echo "the job ended after $SECONDS s"
python3 "$SUPPORT/check_core_file.py" core*
