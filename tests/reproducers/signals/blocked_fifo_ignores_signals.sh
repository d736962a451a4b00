#!/bin/bash
# While the reader of an --output FIFO does not read, SIGUSR1 must reach the ranks and SIGTSTP must stop them.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
mkfifo output.fifo && exec 3<>output.fifo || exit 2
[ "${CONTROL:-0}" = 1 ] && options=() || options=(--output output.fifo)  # the control blocks stdout instead
set -m
"$BANYAN" run -n 2 "${options[@]}" bash -c '
  if [ "$BANYAN_RANK" = 0 ]; then trap "" USR1; exec yes; fi
  trap "touch received_signal" USR1; echo $$ > rank.pid
  while :; do sleep 0.1; done 2>/dev/null' >output.fifo 3>&- &
launcher_pid=$!
set +m
sleep 2; [ -s rank.pid ] || { kill -KILL $launcher_pid; exit 2; }
kill -USR1 $launcher_pid; sleep 3
[ -e received_signal ] && has_signal=yes || has_signal=no
kill -TSTP $launcher_pid; sleep 3
rank_state=$(ps -o state= -p "$(cat rank.pid)"); launcher_state=$(ps -o state= -p $launcher_pid)
{ kill -KILL $launcher_pid; wait $launcher_pid; sleep 0.5; } 2>/dev/null
echo "SIGUSR1 arrived: $has_signal; states 3 s after SIGTSTP: rank $rank_state, launcher $launcher_state (expected T and T)"
[ $has_signal = yes ] && [ "$rank_state$launcher_state" = TT ] || exit 1
