#!/bin/bash
# D1: rank 14 exits with 0 while its parent node pauses for 2.5 s. Its node then crashes.
# The report must not list it as dead. CONTROL=1 omits the pause.
. "$(dirname "$0")/../common.sh"
cat >rank.sh <<'END'
echo $BANYAN_DAEMON_PID >daemon$BANYAN_NODE_INDEX; touch started$BANYAN_RANK
[ $BANYAN_RANK = 14 ] || exec sleep 100
until [ -e trigger ]; do sleep 0.05; done
touch finished
END
have_ranks_started() { [ "$(find . -name 'started*' | wc -l)" = 16 ]; }
timeout 60 "$B" run --local-nodes 8 --ppn 2 --radix 2 --report report.json sh rank.sh </dev/null &
wait_until have_ranks_started
relay_pid=$(cat daemon4); daemon_pid=$(cat daemon7)
sleep 1
[ "$CONTROL" = 1 ] || kill -STOP $relay_pid
touch trigger; wait_until test -e finished; sleep 0.8
kill -KILL "$daemon_pid"; sleep 1.7; kill -CONT $relay_pid; wait
dead_ranks=$(tr -d ' \n' <report.json | grep -o '"dead_ranks":[^]]*]') || exit 2
echo "$dead_ranks; expected only rank 15"
[[ $dead_ranks = *15* ]] || exit 2
[[ $dead_ranks != *14* ]]
