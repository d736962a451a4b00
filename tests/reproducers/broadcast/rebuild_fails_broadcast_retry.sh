#!/bin/bash
# The program of a --broadcast job is rebuilt after the job has started, which the documents allow. The job's retry
# then cannot start. CONTROL=1 omits the rebuild.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
printf '#!/bin/sh\nuntil [ -e release ]; do sleep 0.05; done\n[ "$BANYAN_RETRY_COUNT" = 1 ]\n' >model && chmod +x model
"$BANYAN" start "${tree[@]}" --local-nodes 2 --ppn 1 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --output none -n 1 --broadcast --retries 1 ./model </dev/null) || exit 2
[ "$CONTROL" = 1 ] || echo "# the next version" >>model
touch release
"$BANYAN" wait "${tree[@]}" "$job_id"; exit_status=$?
echo "status $exit_status; expected 0"
[ "$exit_status" = 0 ]
