#!/bin/bash
# A detached job's background process is killed while it writes a file. The warning that names it must reach the user, but it is in
# no command's output, report, output file or event log, and the status is 0. CONTROL=1 omits --detach.
source "$(dirname "$0")/../support/common.sh"
timeout 15 "$BANYAN" start --tree a.tree --local-nodes 2 || exit 2
rank_command='(echo first; sleep 5; echo last) >result & exit 0'
if [ -n "$CONTROL" ]; then
  timeout 15 "$BANYAN" run --tree a.tree --report report -n 1 sh -c "$rank_command" </dev/null >output.0 2>messages
else
  job_id=$(timeout 15 "$BANYAN" run --tree a.tree --detach --output output.%t -n 1 sh -c "$rank_command" 2>messages) || exit 2
  timeout 15 "$BANYAN" wait --tree a.tree --report report "$job_id" 2>>messages
fi
exit_status=$?
for subcommand in jobs log; do timeout 15 "$BANYAN" "$subcommand" --tree a.tree >>messages || exit 2; done
warning_count=$(cat messages report output.0 | grep -c "killed 'sh'")
echo "status $exit_status, result '$(xargs <result)', $warning_count warning(s); expected 'first last' or a warning"
grep -q last result || [ "$warning_count" -gt 0 ]
