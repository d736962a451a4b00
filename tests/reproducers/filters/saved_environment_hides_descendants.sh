#!/bin/bash
# A wrapper loads the environment that an earlier job saved with `export -p`, while another
# job runs on the node. Expected: its filter finishes, and its background process ends with the job.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
"$BANYAN" run --tree a.tree -n 1 bash -c 'export -p > environment.sh' || exit 2
[ "${CONTROL:-0}" = 1 ] && sed -i /BANYAN_JOB_ID/d environment.sh
"$BANYAN" run --tree a.tree --detach -n 1 sleep 60 >/dev/null || exit 2
"$BANYAN" run --tree a.tree -n 1 bash -c '
  . ./environment.sh
  setsid sleep 60 &>/dev/null & echo $! > orphan.pid
  seq 1000 > >(exec sh -c "sleep 2; gzip" > log.gz)'; exit_status=$?
sleep 3
line_count=$(gzip -dc log.gz | wc -l); orphan_state=$(ps -o state= -p "$(cat orphan.pid)")
echo "status $exit_status; 3 s later log.gz has $line_count of 1000 lines, and the orphan's state is '$orphan_state'"
[ "$line_count" = 1000 ] && [ -z "$orphan_state" ] || exit 1
