#!/bin/bash
# No fault and no option. After a default fence over 256 nodes, each rank gets one key with PMIX_RANK_UNDEF.
# Some daemons overflow their stacks. The control names the key's owner. Requires libpmix's development files.
. "$(dirname "$0")/../support/namespaces.sh"
ulimit -c 0
cc -O2 "$PROGRAMS/backup/ownerless_reader.c" $(pkg-config --cflags --libs pmix) -o ownerless_reader || exit 2
for attempt in 1 2 3 4 5 6; do
  timeout 60 "$BANYAN" run --local-nodes 256 --ppn 4 ./ownerless_reader 9000 >out 2>&1
  exit_status=$?
  echo "run $attempt: status $exit_status $(head -c 400 out)"
  [ $exit_status = 0 ] || { grep -q "lost " out && exit 1 || exit 2; }
  [ $SECONDS -lt 100 ] || break
done
exit 0
