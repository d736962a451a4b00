#!/bin/bash
# A node with 1,000 ranks is lost. The peak memory of a PMIx survivor with a death handler must not grow with their number.
# CONTROL=1 gives that node 10 ranks.
. "$(dirname "$0")/../support/namespaces.sh"
compile_pmix_program death_handler
rank_count=1000; is_control && rank_count=10
"$BANYAN" run --spawn local --hosts "a:1,b:$rank_count" --on-failure tolerate --time-limit 120 ./death_handler $rank_count >output 2>&1 &
launcher_pid=$!
wait_until test -e is_ready -a -s daemon_pid
signal_processes KILL "$(cat daemon_pid)"
wait $launcher_pid
growth_kib=$(awk '/^growth_kib/ { print $2 }' output); [ -n "$growth_kib" ] || fail_setup "$(cat output)"
echo "$rank_count deaths have added $growth_kib KiB to the survivor's peak memory"
[ "$growth_kib" -le 600 ] || exit 1
