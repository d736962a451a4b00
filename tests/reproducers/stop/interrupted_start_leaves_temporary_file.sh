#!/bin/bash
# gdb holds `start` in the fsync of the tree file until SIGTERM is pending. No FILE.XXXXXX, which holds the key, may remain.
# CONTROL=1 sends no signal.
source "$(dirname "$0")/../support/common.sh"
signal_number=15; [ -n "$CONTROL" ] && signal_number=0
timeout 60 gdb -nx -batch --readnever -iex 'set debuginfod enabled off' -ex 'handle all nostop noprint pass' -ex 'catch syscall fsync' \
  -ex run -ex "shell kill -$signal_number \$(cat pid)" -ex delete -ex continue \
  --args sh -c 'echo $$ >pid; exec "$0" start --tree a.tree --local-nodes 2' "$BANYAN" </dev/null >gdb_output 2>&1
grep -q 'call to syscall fsync' gdb_output || { cat gdb_output; exit 2; }
compgen -G 'a.tree.??????' && exit 1
[ -n "$CONTROL" ] && exit 0
[ ! -e a.tree ] || exit 1
wait_until grep -q tree_stopped a.tree.log
