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
python3 - core* <<'PYTHON'
import os, struct, sys
if not os.path.exists(sys.argv[1]):
    sys.exit(2)
with open(sys.argv[1], "rb") as core_file:
    headers = core_file.read(65536)
(segment_count,) = struct.unpack_from("<H", headers, 56)
offset, _, _, segment_size = struct.unpack_from("<4Q", headers, 64 + 56 * (segment_count - 1) + 8)
file_size = os.path.getsize(sys.argv[1])
print(f"the core file has {file_size} bytes; expected {offset + segment_size}")
sys.exit(int(file_size < offset + segment_size))
PYTHON
