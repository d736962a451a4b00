#!/bin/bash
# Default options. After PMI_Finalize, every fourth node freezes just before the ranks call banyan_init. The survivors only
# shrink, but their daemons pull the PMI table, which has no backup, and end the job. The control collects that table.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program pmi_then_shrink -L"$BANYAN_PREFIX/lib/banyan" -Wl,-rpath,"$BANYAN_PREFIX/lib/banyan" -lpmi
[ "$CONTROL" = 1 ] && mode=collect || mode=auto
timeout 120 "$BANYAN" run --local-nodes 64 --ppn 1 --fence-data $mode ./pmi_then_shrink >out 2>err &
launcher_pid=$!
wait_until has_line_count pmi_finalized 64
signal_processes STOP $(awk '$1 % 4 == 1 {print $2}' pmi_finalized)
touch start_libbanyan
wait $launcher_pid
echo "status $?: $(cat out err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of 48 survivors completed the shrink"
[ "$complete_count" = 48 ]
