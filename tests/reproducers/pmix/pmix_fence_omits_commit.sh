#!/bin/bash
# CPUs: 2
# While other ranks read an owner without a fence, a successful PMIx fence can omit that owner's latest commit.
# CONTROL=1 has no such readers.
. "$(dirname "$0")/../support/common.sh"
cc -w -O1 "$PROGRAMS/mpi/pmix_fence_omits_commit.c" $(pkg-config --cflags --libs pmix) -o client || exit 2
# Two CPUs make it likelier that a thread of banyan-pmix is preempted.
cpus=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
for ((job_count = 1; SECONDS < 110; ++job_count)); do
  taskset -c "$cpus" "$BANYAN" run --pmix-client system --time-limit 200 --local-nodes 5 --ppn 1 ./client $([ "$CONTROL" = 1 ] || echo poll) >output 2>&1
  status=$?
  grep violation output && echo "in job $job_count, with exit status $status" && exit 1
  [ $status = 0 ] || { cat output; exit 2; }
done
echo "no violation in $((job_count - 1)) jobs of 300 fences"
