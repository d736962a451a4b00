#!/bin/bash
# `status` and `run --dry-run` must not return 0 if their output is lost. CONTROL=1 writes to a regular file.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 2 || exit 2
"$BANYAN" run --tree a.tree --detach -n 2 sleep 20 >/dev/null || exit 2
output_path=/dev/full; [ -n "$CONTROL" ] && output_path=output.txt
result=0
for arguments in "status --tree a.tree --stacks" "status --tree a.tree --json" "run --dry-run -n 2 true" "jobs --tree a.tree"; do
  "$BANYAN" $arguments >$output_path; exit_status=$?
  echo "$arguments >$output_path: status $exit_status"
  [ $exit_status != 0 ] || [ -s $output_path ] || result=1
done
exit $result
