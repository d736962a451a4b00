#!/bin/bash
# Rank 14 exits with 0 while its parent node pauses. Its node then crashes, and is declared dead during that pause.
# The report must not list it as dead. CONTROL=1 omits the pause.
. "$(dirname "$0")/../support/common.sh"
cat >rank.sh <<'END'
echo $BANYAN_DAEMON_PID >daemon$BANYAN_NODE_INDEX; touch started$BANYAN_RANK
[ $BANYAN_RANK = 14 ] || exec sleep 100
until [ -e trigger ]; do sleep 0.05; done
echo $$ >finished
END
have_ranks_started() { [ "$(find . -name 'started*' | wc -l)" = 16 ]; }
timeout 60 "$BANYAN" run --local-nodes 8 --ppn 2 --radix 2 --report report.json --log events sh rank.sh </dev/null &
wait_until have_ranks_started
relay_pid=$(cat daemon4); daemon_pid=$(cat daemon7)
sleep 1
[ "$CONTROL" = 1 ] || kill -STOP $relay_pid
touch trigger; wait_until test -s finished; wait_until test ! -e "/proc/$(cat finished)"
# An exit is safe after 0.3 s. Time in which a daemon waits for a CPU does not count.
are_daemons_idle() { ! grep -q '^State:.[RD]' $(sed 's|.*|/proc/&/status|' daemon?); }
for _ in {1..14}; do sleep 0.05; wait_until are_daemons_idle; done
kill -KILL "$daemon_pid"; wait_until grep -q node_dead events; kill -CONT $relay_pid; wait
dead_ranks=$(tr -d ' \n' <report.json | grep -o '"dead_ranks":[^]]*]') || exit 2
echo "$dead_ranks; expected only rank 15"
[[ $dead_ranks = *15* ]] || exit 2
[[ $dead_ranks != *14* ]]
