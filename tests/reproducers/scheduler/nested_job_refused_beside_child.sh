#!/bin/bash
# A nested job is refused as a deadlock, although it fits as soon as a child job of its submitter has ended.
# CONTROL=1 submits it after that end.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program spawn_command
start_tree --local-nodes 2 --ppn 2
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 90 sh -c '
  ./spawn_command 2 sleep 3 || exit
  [ "$CONTROL" = 1 ] && sleep 8
  "$0" run --tree "$1" -n 3 true
  echo $? >nested_status' "$BANYAN" "$TREE"
[ -s nested_status ] || fail_setup "the spawn failed"
echo "the nested job's exit status is $(cat nested_status)"
[ "$(cat nested_status)" = 0 ]
