#!/bin/bash
# In a job with --nodes=4 --ntasks=7 --ntasks-per-node=2, options that leave fewer than 7 slots must override SLURM_NTASKS.
# CONTROL=1 leaves out --ntasks=7.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 4; start_slurm
task_option=--ntasks=7; [ "$CONTROL" = 1 ] && task_option=
result=0
check_rank_count() {  # EXPECTED_COUNT OPTION...
  local expected_count=$1; shift
  sbatch --quiet --wait --nodes=4 --ntasks-per-node=2 $task_option --output=output --error=errors --wrap "$BANYAN run $* hostname"
  echo "$*: status $?, $(wc -l < output) ranks ran (expected $expected_count) $(cat errors)"
  [ "$(wc -l < output)" = "$expected_count" ] || result=1
}
check_rank_count 6 --exclude n1 --ppn 2
check_rank_count 4 --nodes 4 --cpus-per-rank 2
exit $result
