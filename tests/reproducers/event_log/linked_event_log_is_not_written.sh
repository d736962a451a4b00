#!/bin/bash
# If the root cannot write FILE.log, `start` must fail and name it. A tree that starts must log its results.
# CONTROL=1 tries only a hard link.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
install -m 600 /dev/null archive && ln archive hard.tree.log && ln -s archive symbolic.tree.log && mkdir directory.tree.log &&
  mkfifo fifo.tree.log && install -m 400 /dev/null protected.tree.log || exit 2
variants="hard symbolic directory fifo protected"; [ -n "$CONTROL" ] && variants=hard
for variant in $variants; do
  echo "variant $variant"; tree=$variant.tree
  if ! setpriv --bounding-set -dac_override "$BANYAN" start --tree $tree --local-nodes 2 2>errors; then
    [ $variant != hard ] && [ ! -e $tree ] && grep -F $tree.log errors || exit 1
    continue
  fi
  job_id=$("$BANYAN" run --tree $tree --detach -n 1 true) && "$BANYAN" wait --tree $tree "$job_id" && "$BANYAN" stop --tree $tree || exit 2
  "$BANYAN" wait --tree $tree "$job_id" && "$BANYAN" log --tree $tree | grep job_finished || exit 1
done
