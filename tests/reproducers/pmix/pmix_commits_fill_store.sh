#!/bin/bash
# 4 ranks each add a key of 2 KiB before each of 300 fences, 2.4 MiB in all, and exceed a --store-limit of 256 MiB.
# CONTROL=1 commits the same keys before one fence.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
value=$(head -c 1536 /dev/urandom | base64 --wrap=0 | tr / -)
fence_step=fence; [ "$CONTROL" = 1 ] && fence_step=
steps=$(for index in $(seq 300); do echo "set:key$index:$value $fence_step"; done)
"$BANYAN" run --time-limit 60 --store-limit 256M --local-nodes 2 --ppn 2 ./pmix_steps init $steps fence finalize >output 2>&1
exit_status=$?
cat output
grep -q 'exceeds --store-limit' output && exit 1
[ "$exit_status" = 0 ] || exit 2
