#!/bin/bash
# CPUs: 4
# SIGTERM to the launcher of 16,000 members, sent when the first one runs, must reach the ranks and start no further member.
# CONTROL=1 sends it after the root has all members.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 48 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --members 16000 -n 16000 sh -c 'date +%s.%N >>start_times; sleep 0.2' 2>stderr & launcher_pid=$!
is_ready() { if [ -n "$CONTROL" ]; then grep -q 'members are waiting' stderr; else [ -s start_times ]; fi; }
until is_ready; do kill -0 $launcher_pid || exit 2; sleep 0.01; done
signal_time=$(date +%s.%N); kill -TERM $launcher_pid
wait $launcher_pid; [ $? = 143 ] || exit 2
awk -v signal_time=$signal_time '
  $1 > signal_time + 2 { ++late_count }
  $1 - signal_time > max_delay { max_delay = $1 - signal_time }
  END { printf "%d members started over 2 s after SIGTERM; the last one after %.1f s\n", late_count, max_delay; exit late_count > 0 }' start_times
