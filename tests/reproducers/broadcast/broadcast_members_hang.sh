#!/bin/bash
# Healthy ensembles with --broadcast, cold and on a resident tree, with no fault. Every member must start.
# CONTROL=1 leaves out --broadcast.
source "$(dirname "$0")/../support/common.sh"
cp /bin/true model || exit 2
option=--broadcast; [ -n "$CONTROL" ] && option=
run_ensembles() {
  for round in 1 2 3 4 5; do
    "$BANYAN" run "${@:2}" $option --launch-timeout 20 ./model 2>$1.txt || break
  done
  grep -m1 'launch timeout' $1.txt
  echo "$1, round $round: $(grep -c '^[0-9]* *125 ' $1.txt) member(s) failed, $(grep -c succeeded $1.txt) succeeded"
}
run_ensembles cold --local-nodes 64 --ppn 1 --members 32
"$BANYAN" start --tree a.tree --local-nodes 32 --ppn 4 || exit 2
run_ensembles resident --tree a.tree --members 100 -n 800
grep -q succeeded cold.txt && grep -q succeeded resident.txt || exit 2
! grep -q '^[0-9]* *125 ' cold.txt resident.txt
