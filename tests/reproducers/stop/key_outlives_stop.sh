#!/bin/bash
# After `stop` has returned 0, no file may have the tree's key. CONTROL=1 uses a cold launch, which has no queue store.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir run
if is_control; then
  "$BANYAN" run --local-nodes 2 --ppn 1 --log run/events true || exit 2
  grep -rla '"key"' run tmp && exit 1
  exit 0
fi
"$BANYAN" start --tree run/a.tree --local-nodes 2 --ppn 1 && "$BANYAN" run --tree run/a.tree true || exit 2
key=$(python3 -c "import json; print(json.load(open('run/a.tree'))['key'])") && [ -n "$key" ] || exit 2
"$BANYAN" stop --tree run/a.tree || exit 2
grep -rlaF "$key" run && { echo "that file has the key of the stopped tree"; exit 1; }
echo "no file has the key"
