#!/bin/bash
# `start --tree` gets a symbolic link to an empty file. After `stop`, `wait` and `log` must find the event log.
# CONTROL=1 gives it the empty file itself.
source "$(dirname "$0")/../support/common.sh"
if [ -n "$CONTROL" ]; then touch a.tree; else touch empty_file && ln -s empty_file a.tree; fi || exit 2
"$BANYAN" start --tree a.tree --local-nodes 1 && job_id=$("$BANYAN" run --tree a.tree --detach -n 1 true) || exit 2
"$BANYAN" wait --tree a.tree "$job_id" && "$BANYAN" stop --tree a.tree || exit 2
"$BANYAN" wait --tree a.tree "$job_id" && "$BANYAN" log --tree a.tree | grep "job_finished.*$job_id" || exit 1
