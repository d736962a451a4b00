#!/bin/bash
# A background process reads the stdin of a rank that exits. Expected: the whole input, or a status other than 0.
# CONTROL=1: the rank waits for it.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && last_command=wait || last_command=true
size_bytes=10000000
read_bytes=$(head -c $size_bytes /dev/zero | "$BANYAN" run -n 1 sh -c "exec 3<&0; (sleep 0.5; wc -c) <&3 & $last_command"); exit_status=$?
echo "status $exit_status; read $read_bytes of $size_bytes bytes"
[ "$exit_status" != 0 ] || [ "$read_bytes" = $size_bytes ]
