#!/bin/bash
# 12 members share the 128 nodes of a resident tree. The launcher may open 1,024 files, which passes the backup's check
# of one descriptor per node. But each node connects once per member, so after a loss of nodes it cannot accept all readers.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program table_reader
member_count=12; rank_count=$((member_count * 128)); survivor_count=$((member_count * 96))
"$BANYAN" start --tree tree --local-nodes 128 --ppn $member_count >/dev/null || exit 2
(
  [ "$CONTROL" = 1 ] && ulimit -n 4096 || ulimit -n 1024
  exec timeout 150 "$BANYAN" run --tree tree --members $member_count -n $rank_count --ppn 1 --fence-data stream \
    --on-failure tolerate ./table_reader >out 2>err
) &
launcher_pid=$!
wait_until has_line_count fence $rank_count
signal_processes KILL $(awk 'int($1 / 2) % 4 == 1 {print $2}' fence | sort -u)
sleep 3
touch start_gets
for _ in $(seq 300); do has_line_count complete $survivor_count && break; sleep 0.1; done
touch finish
wait $launcher_pid
echo "status $?: $(grep -m1 'every copy' err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of $survivor_count survivors read their values"
"$BANYAN" stop --tree tree
[ "$complete_count" = $survivor_count ]
