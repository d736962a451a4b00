#!/bin/bash
# A queued job excludes a bad host. The tree is resumed without that host, which is added later. The job must not run there.
# CONTROL=1 resumes the tree with the host.
source "$(dirname "$0")/../support/common.sh"
options=(--tree a.tree --spawn local --ppn 1)
"$BANYAN" start "${options[@]}" --hosts good,bad || exit 2
"$BANYAN" run --tree a.tree --detach -n 1 --exclude bad --retries 1 sleep 600 >/dev/null || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait -n 1 --exclude bad true) || exit 2
"$BANYAN" stop --tree a.tree --keep-queue || exit 2
"$BANYAN" start "${options[@]}" --resume --hosts "good${CONTROL:+,bad}" || exit 2
"$BANYAN" nodes add --tree a.tree bad || exit 2
timeout 2 "$BANYAN" wait --tree a.tree "$job_id"
! "$BANYAN" log --tree a.tree | grep "job_started .*$job_id bad"
