#!/bin/bash
# CPUs: 2
# A resident job is killed during a stall of its files' file system. Its blocked output must not reach the files of a rerun on
# other daemons. The order of the blocked calls is a race. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" start --tree a.tree --local-nodes 8 --ppn 1 || exit 2
"$BANYAN" run --tree a.tree --output 'disk/log.%t' bash -c 'touch started; until [ -e released ]; do sleep 0.02; done; exec yes first' \
  </dev/null & launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || { fsfreeze --freeze disk && touch released && sleep 1; } || exit 2
kill -TERM $launcher_pid
wait $launcher_pid; [ $? = 143 ] || exit 2
# The tree's nodes are busy: its daemons, which are the only ones in this namespace, share a CPU with a computing process.
cpu=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
for pid in $("$BANYAN" status --tree a.tree --json | grep -oP '"pid": *\K\d+'); do
  taskset -acp "$cpu" "$pid" >/dev/null && chrt -a --idle -p 0 "$pid" || exit 2
done
timeout 4 taskset -c "$cpu" sh -c 'while :; do :; done' &
"$BANYAN" run --local-nodes 8 --ppn 1 --output 'disk/log.%t' echo second </dev/null & launcher_pid=$!
[ -n "$CONTROL" ] || { sleep 1; fsfreeze --unfreeze disk; }
wait $launcher_pid && "$BANYAN" stop --tree a.tree || exit 2
stale_line_count=$(cat disk/log.* | grep -acvx second)
echo "the rerun's files have $stale_line_count lines of the killed run"
[ "$stale_line_count" = 0 ] || exit 1
