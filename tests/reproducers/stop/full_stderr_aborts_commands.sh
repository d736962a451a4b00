#!/bin/bash
# With stderr on a full disk, `wait` must return the job's status, and `stop` must remove the file of a tree that has ended.
# CONTROL=1 uses a writable stderr.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
ulimit -c 0
run_banyan() { timeout 10 "$BANYAN" "$1" --tree a.tree "${@:2}"; }
error_path=/dev/full; [ "$CONTROL" = 1 ] && error_path=errors
run_banyan start --local-nodes 3 && job_id=$(run_banyan run --detach --output none -n 1 sh -c 'exit 3') || exit 2
run_banyan wait "$job_id" 2>$error_path; wait_status=$?
root_pid=$(run_banyan status --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
has_root_exited() { [ ! -e "/proc/$root_pid/exe" ]; }
cp a.tree copy && timeout 10 "$BANYAN" stop --tree copy && wait_until has_root_exited || exit 2
[ -e a.tree ] || exit 2
run_banyan stop 2>$error_path; stop_status=$?
echo "wait: exit status $wait_status, expected 3; stop: exit status $stop_status, expected 0; files: $(echo *)"
[ $wait_status = 3 ] && [ $stop_status = 0 ] && [ ! -e a.tree ] || exit 1
