#!/bin/bash
# gdb holds `start` in the link of the tree file until SIGTERM is pending. The file that remains must be that of a running tree.
# CONTROL=1 sends no signal.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
signal_number=15; [ -n "$CONTROL" ] && signal_number=0
timeout 60 gdb -nx -batch --readnever -iex 'set debuginfod enabled off' -ex 'handle all nostop noprint pass' -ex 'catch syscall link linkat' \
  -ex run -ex "shell kill -$signal_number \$(cat pid)" -ex delete -ex continue \
  --args sh -c 'echo $$ >pid; exec "$0" start --tree a.tree --local-nodes 2' "$BANYAN" >gdb_output 2>&1
grep -q 'call to syscall link' gdb_output && [ -s a.tree ] || { cat gdb_output; exit 2; }
timeout 30 "$BANYAN" run --tree a.tree -n 1 true || exit 1
