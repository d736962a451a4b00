#!/bin/bash
# Open MPI's MPI_Comm_connect waits for an ended server whose port it has from MPI_Lookup_name, if the
# client has looked up a second name, or has connected to that server before.
# CONTROL=1 has one lookup and no earlier connection.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls openmpi
start_tree --local-nodes 2 --ppn 4
"$BANYAN" run --tree "$TREE" -n 1 ./mpi_calls open:1 publish:1:other create:other_ready await:test_ended >/dev/null 2>&1 &
wait_for_file other_ready

# run_case NAME SERVER_CALLS CLIENT_CALLS
run_case() {
  [ "$CONTROL" = 1 ] && set -- "$1" "" ""
  "$BANYAN" run --tree "$TREE" -n 1 ./mpi_calls open:1 "publish:1:$1" "create:$1_ready" $2 "await:$1_found" >/dev/null &
  local server_pid=$!
  wait_for_file "$1_ready"
  "$BANYAN" run --tree "$TREE" -n 1 --time-limit 25 ./mpi_calls "lookup:1:$1" $3 "create:$1_found" "await:$1_ended" connect:1 >"$1.log" 2>&1 &
  local client_pid=$!
  wait $server_pid || fail_setup "the server of $1 failed"
  touch "$1_ended"
  wait $client_pid
  local status=$?
  grep -q "^await:$1_ended" "$1.log" || fail_setup "$(cat "$1.log")"
  echo "$1: exit status $status; last line: $(tail -n 1 "$1.log")"
  [ $status = 124 ] && has_bug=1
}
has_bug=0
run_case two_lookups "" lookup:2:other
run_case second_connection "accept:1 disconnect:1" "connect:1 disconnect:1"
exit $has_bug
