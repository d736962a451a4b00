#!/bin/bash
# The root is replaced while a --reserve member is suspended. The new root kills the member's step 15 s later.
# CONTROL=1 suspends a job without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
"$BANYAN" start --tree suite.tree --local-nodes 3 --ppn 2 || exit 2
if [ "$CONTROL" = 1 ]; then size=(-n 2); else size=(--reserve 2 mpiexec.banyan); fi
"$BANYAN" run --tree suite.tree --time-limit 120 "${size[@]}" \
  sh -c 'echo $$ >pid.$BANYAN_RANK; until [ -e release ]; do sleep 0.1; done; echo finished' >output & launcher_pid=$!
is_rank_stopped() { grep -q '^State:.T' "/proc/$(cat pid.0)/status"; }
wait_until test -s pid.0 -a -s pid.1
kill -TSTP "$launcher_pid"; wait_until is_rank_stopped
root_pid=$("$BANYAN" status --tree suite.tree --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["trees"][0]["root_pid"])')
[ -n "$root_pid" ] && kill -KILL "$root_pid" || exit 2
sleep 25; touch release; kill -CONT "$launcher_pid"
wait "$launcher_pid"; status=$?
echo "status $status"
[ "$status" = 0 ] && [ "$(grep -c finished output)" = 2 ] || exit 1
