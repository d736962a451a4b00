#!/bin/bash
# `wait --report` must refuse its job's output file, and no option may overwrite a tree file.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
"$BANYAN" start --tree a.tree --local-nodes 2 && cp -p a.tree copy.tree || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach -n 1 --retries 1 --output log sh -c 'echo result; [ $BANYAN_RETRY_COUNT = 1 ]')
[ "${CONTROL:-0}" = 1 ] && suffix=.json || suffix=
"$BANYAN" wait --tree a.tree "$job_id" || exit 2
"$BANYAN" wait --tree a.tree --report "log.retry1$suffix" "$job_id"
"$BANYAN" run -n 1 --trace "a.tree$suffix" true  # --trace instead of --tree
echo "log.retry1 starts with '$(head -n 1 log.retry1)'; a.tree starts with '$(head -c 15 a.tree | tr -d '\n')'"
grep -qx result log.retry1 && cmp -s a.tree copy.tree || exit 1
