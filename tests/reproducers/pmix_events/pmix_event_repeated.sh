#!/bin/bash
# Rank 0 sends one event, and the handlers of rank 1 must run once: if the stopped server reads the event and the registration
# together, and if a second handler has that code and another. CONTROL=1 registers one handler, before the event.
. "$(dirname "$0")/../support/mpi.sh"
wait_until() { for _ in $(seq 3000); do "$@" && return; sleep 0.01; done; exit 2; }
has_unread_requests() { [ "$(ss -tnpH | grep "pid=$server_pid," | awk '$2 > 0' | wc -l)" = "$1" ]; }
is_server_stopped() { ! ps -Lo state= -p "$server_pid" | grep -qv T; }
run_steps() { "$BANYAN" run --pmix-client system --time-limit 60 -n 2 sh -c 'echo $BANYAN_DAEMON_PID >daemon; exec "$@"' sh ./pmix_steps "$@" fence 1/await:1 fence 1/count; }

for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  if [ "$CONTROL" = 1 ]; then run_steps 1/register:1 fence 0/notify:1 >>output || exit 2; continue; fi
  rm -f ready? stopped notified
  run_steps fence 0/create_file:ready0 1/create_file:ready1 await_file:stopped 0/notify:1 await_file:notified 1/register:1 >>output &
  wait_until [ -e ready0 -a -e ready1 ]
  server_pid=$(pgrep -x -P "$(cat daemon)" banyan-pmix) || exit 2
  kill -STOP "$server_pid"; wait_until is_server_stopped
  touch stopped; wait_until has_unread_requests 1
  touch notified; wait_until has_unread_requests 2
  kill -CONT "$server_pid"
  wait $! || exit 2
  run_steps 1/register:1 fence 0/notify:1 1/await:1 1/register:1,2 >>output || exit 2
done
cat output
! grep -qvx 'rank 1 events=1 sources=1' output
