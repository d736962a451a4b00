#!/bin/bash
# A job that is killed during a stall of its files' file system returns with a warning, and its blocked output must not reach the
# files of a rerun. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
is_rerun_preparing() { "$BANYAN" jobs --tree a.tree | grep -q 'rerun .* preparing'; }
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --output 'disk/log.%t' bash -c 'touch started; until [ -e released ]; do sleep 0.02; done
  yes first | head -c 600000; touch written.$BANYAN_RANK; exec yes first' </dev/null 2>run.err &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
[ -n "$CONTROL" ] || { touch released; wait_until test -e written.0 -a -e written.1 -a -e written.2; }
kill -TERM $launcher_pid
wait $launcher_pid; [ $? = 143 ] || exit 2
"$BANYAN" run --tree a.tree --job-name rerun --output 'disk/log.%t' echo second </dev/null & launcher_pid=$!
[ -n "$CONTROL" ] || { wait_until is_rerun_preparing; fsfreeze --unfreeze disk; }
wait $launcher_pid && "$BANYAN" stop --tree a.tree || exit 2
stale_line_count=$(cat disk/log.* | grep -cvx second)
echo "the rerun's files have $stale_line_count lines of the killed run, whose stderr is: $(cat run.err)"
[ "$stale_line_count" = 0 ] || exit 1
[ -n "$CONTROL" ] || grep -q 'output file was blocked' run.err || exit 1
