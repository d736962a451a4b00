#!/bin/bash
# A node's daemon freezes. A survivor is told that the node's rank is dead, and spawns a replacement that writes the same file.
# The dead rank must not write after its replacement has begun. CONTROL=1 kills the daemon instead.
. "$(dirname "$0")/../support/namespaces.sh"
compile_pmix_program respawning_writer
timeout 100 "$BANYAN" run --local-nodes 3 --ppn 1 --spare-nodes 1 -n 2 --on-failure tolerate ./respawning_writer >output 2>&1 &
launcher_pid=$!
wait_until has_line_count journal 50
signal_name=STOP; is_control && signal_name=KILL
signal_processes $signal_name "$(awk '{ print $2; exit }' journal)"
wait $launcher_pid
echo "status $?: $(cat output)"
grep -q ^new journal || fail_setup "no replacement has started"
late_count=$(sed -n '/^new/,$p' journal | grep -c ^old)
echo "the dead rank has written $late_count line(s), one per 20 ms, after its replacement's first; expected 0"
[ "$late_count" = 0 ] || exit 1
