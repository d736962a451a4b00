#!/bin/bash
# A successful rerun's output files must hold only its own output. Their file system stalls for at most 19 s, during which the
# first run fails and returns, and the rerun is submitted. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
is_rerun_preparing() { "$BANYAN" jobs --tree a.tree | grep -q 'rerun .* preparing'; }
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --output 'disk/log.%t' bash -c 'touch started; until [ -e released ]; do sleep 0.02; done
  [ $BANYAN_RANK = 0 ] || { yes first | head -c 600000; touch written.$BANYAN_RANK; yes first | head -c 1200000; exit; }
  until [ -e written.1 -a -e written.2 -a -e written.3 ]; do sleep 0.02; done; exit 3' </dev/null &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
touch released
is_frozen=1; [ -n "$CONTROL" ] && is_frozen=
wait_for_exit 18 $launcher_pid || { fsfreeze --unfreeze disk; is_frozen=; }
wait $launcher_pid; [ $? = 3 ] || exit 2
"$BANYAN" run --tree a.tree --job-name rerun --output 'disk/log.%t' echo second </dev/null & launcher_pid=$!
[ -z "$is_frozen" ] || { wait_until is_rerun_preparing; fsfreeze --unfreeze disk; }
wait $launcher_pid && "$BANYAN" stop --tree a.tree || exit 2
stale_line_count=$(cat disk/log.* | grep -cvx second)
echo "the rerun has status 0, and its files have $stale_line_count lines of the failed run"
[ "$stale_line_count" = 0 ] || exit 1
