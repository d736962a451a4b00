#!/bin/bash
# gdb holds the root at the entry of each rename of a log rotation, until its successor has rotated the log.
# The rename must then lose no event. CONTROL=1 kills the root before the rename.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
wait_until() { for _ in $(seq 600); do "$@" && return; sleep 0.05; done; echo "setup timed out: $*"; cat gdb_output; exit 2; }
is_log_rotated() { [ -e $tree.log.1 ] && [ -e $tree.log ] && [ ! $tree.log -ef $tree.log.1 ]; }
submit_jobs() {
  "$BANYAN" run --tree $tree --detach --no-wait --job-name "$(printf '%0900d' 0)" --output /dev/null --members "$1" -n "$1" true >>job_ids || exit 2
}
failure_count=0
for variant in 0 1 0-without-link; do
  rename_index=${variant%%-*}; tree=$variant.tree; rm -f attached rotated job_ids
  # The log is rotated at 256 KiB.
  (ulimit -f 512; "$BANYAN" start --tree $tree --local-nodes 3 --ppn 1) && "$BANYAN" nodes drain --tree $tree --node-indexes 0-2 || exit 2
  root_pid=$("$BANYAN" status --tree $tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); [ -n "$root_pid" ] || exit 2
  # A directory in place of a temporary file selects the rotation of a file system without hard links.
  [ $variant = "$rename_index" ] || { wait_until test -e $tree.log; mkdir "$tree.log.new-$(stat -c %i $tree.log)"; } || exit 2
  # Only the log's thread resumes, because another one would notice the replacement and exit.
  resume_command=continue; [ -n "$CONTROL" ] && resume_command=echo
  # The attach must pause the root for under 0.8 s. setsid gives gdb its own scheduler autogroup.
  timeout 60 setsid gdb -nx -batch --readnever -iex 'set debuginfod enabled off' "$BANYAN" -ex 'handle all nostop noprint pass' \
    -ex 'catch syscall rename renameat renameat2' -ex "ignore 1 $((2 * rename_index))" -ex "attach $root_pid" \
    -ex 'shell touch attached' -ex continue -ex 'shell timeout 40 sh -c "until [ -e rotated ]; do sleep 0.05; done"' \
    -ex 'set scheduler-locking on' -ex $resume_command -ex kill >gdb_output 2>&1 & gdb_pid=$!
  wait_until test -e attached
  submit_jobs 300
  wait_until is_log_rotated
  submit_jobs 1
  grep -q 'call to syscall rename' gdb_output || { cat gdb_output; kill $gdb_pid; exit $((failure_count ? 1 : 2)); }
  touch rotated; wait $gdb_pid
  missing_count=$("$BANYAN" log --tree $tree | awk '$2 == "job_submitted" { print $4 }' | sort -u | comm -13 - <(sort job_ids) | wc -l)
  echo "rename $variant: $missing_count of 301 queued jobs have no job_submitted in the log"
  [ "$missing_count" = 0 ] || failure_count=$((failure_count + 1))
done
[ $failure_count = 0 ] || exit 1
