#!/bin/bash
# banyan_put aborts the rank if it cannot allocate its copy of the value.
. "$(dirname "$0")/../support/common.sh"
compile_program put_aborts_without_memory
timeout 60 "$BANYAN" run -n 1 ./put_aborts_without_memory >output 2>&1
cat output
grep -q 'FAULT\|out of memory' output && exit 1
grep -q PASS output || exit 2
