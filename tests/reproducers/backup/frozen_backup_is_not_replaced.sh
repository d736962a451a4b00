#!/bin/bash
# The backup freezes for good after a streamed fence whose table fits no store. 12 s later every fourth of 64 nodes is killed.
# The survivors must read every fenced value. With CONTROL=1 the table fits, so the nodes collect it meanwhile.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program fenced_table_reader
is_control && store_limit=64M || store_limit=2M
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure continue --fence-data stream --store-limit $store_limit \
  ./fenced_table_reader >output 2>&1 &
launcher_pid=$!
wait_until has_line_count fenced 64
signal_processes STOP $(find_backup_pid)
sleep 12
signal_processes KILL $(awk '$1 % 4 == 1 { print $2 }' fenced)
touch start_gets
wait $launcher_pid
echo "status $?: $(tail -n 2 output)"
has_line_count complete 48 || exit 1
