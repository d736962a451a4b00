#!/bin/bash
# With the hard limit that docs/operations.md requires (8 open files per rank plus 1,024),
# the members of an ensemble fail with "Too many open files". CONTROL=1: the same ranks as one job.
. "$(dirname "$0")/../support/common.sh"
rank_count=512; member_count=16; [ -n "$CONTROL" ] && member_count=1
ulimit -n $((8 * rank_count + 1024)) || exit 2
for _ in 1 2 3; do
  "$BANYAN" run --members $member_count -n $rank_count sleep 1 2>stderr; status=$?
  grep -m 2 'Too many' stderr
  echo "status $status (expected 0); $(grep -c succeeded stderr) of $member_count members succeeded"
  [ $status = 0 ] || exit 1
done
