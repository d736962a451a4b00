#!/bin/bash
# A program's PMI table streams without a backup, and does not fit a store. After PMI_Finalize the program fences libbanyan
# values, which the backup does receive. After a loss of every fourth node, gets of those values end the job.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program pmi_then_libbanyan -L"$BANYAN_PREFIX/lib/banyan" -Wl,-rpath,"$BANYAN_PREFIX/lib/banyan" -lpmi
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --fence-data stream --store-limit 2M ./pmi_then_libbanyan >out 2>err &
launcher_pid=$!
wait_until has_line_count fence 64
sleep 2
signal_processes KILL $(awk '$1 % 4 == 1 {print $2}' fence)
sleep 7
touch start_gets
wait $launcher_pid
echo "status $?: $(cat out err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of 48 survivors read every libbanyan value"
[ "$complete_count" = 48 ]
