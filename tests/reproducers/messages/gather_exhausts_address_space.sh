#!/bin/bash
# Under ulimit -v of 2 GB, a gather of 16 MiB messages disconnects the receiver.
. "$(dirname "$0")/../support/common.sh"
compile_program gather_exhausts_address_space
[ "$CONTROL" = 1 ] || LIMIT="ulimit -v 2000000;"
timeout 100 "$BANYAN" run --local-nodes 3 --ppn 64 sh -c "$LIMIT exec ./gather_exhausts_address_space 16777216" >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2
