#!/bin/bash
# An unprivileged user runs 32 ranks of 64 busy threads on one CPU. Without any fault, the nodes are declared dead.
source "$(dirname "$0")/../support/common.sh"
compile_program busy_threads
cp "$BANYAN" banyan && chmod 777 . || exit 2
[ "$(id -u)" = 0 ] && user_prefix="setpriv --reuid=65534 --regid=65534 --clear-groups"
cpu=$(taskset -pc $$ | grep -oE '[0-9]+$')
[ "$CONTROL" = 1 ] && thread_count=1 || thread_count=${THREAD_COUNT:-64}
for attempt in 1 2 3; do
  timeout 60 $user_prefix taskset -c "$cpu" ./banyan run --local-nodes 2 --ppn 16 ./busy_threads $thread_count
  status=$?
  echo "attempt $attempt: status $status, expected 0"
  [ $status = 0 ] || exit 1
done
