#!/bin/bash
# The root pauses for 2 s after it has committed the tree, while `banyan start` waits for a daemon that is paused too.
# `start` fails with 125 and writes no tree file, but the daemons elect a new root and run for ever.
# CONTROL=1 pauses only the daemon.
source "$(dirname "$0")/../support/common.sh"
export REPRODUCER_DIRECTORY=$WORK
# Prints the ids of this script's processes whose subcommand is $1 and whose name is not the watchdog's.
list_processes() {
  local pid
  for pid in $(grep -lsxz "REPRODUCER_DIRECTORY=$WORK" /proc/[0-9]*/environ | cut -d/ -f3); do
    [ "$(tr '\0' '\n' <"/proc/$pid/cmdline" | sed -n 2p)" = "$1" ] && ! grep -q watchdog "/proc/$pid/comm" && echo "$pid"
  done 2>/dev/null
}
# The last host is slow, so that another daemon can be paused between its callback and the commit.
printf '#!/bin/bash\nwhile [[ $1 != n[0-9] ]]; do shift; done\n[ $1 = n5 ] && until [ -e %s ]; do sleep 0.01; done\nshift; exec sh -c "$*"\n' \
  "$WORK/release" >remote_shell
chmod +x remote_shell
"$BANYAN" start --tree a.tree --ssh-command "$WORK/remote_shell" --hosts 'n[1-5]' --interface lo --ppn 1 2>error &
start_pid=$!
sleep 1.5
root_pid=$(list_processes start | grep -vx $start_pid) daemon_pid=$(list_processes daemon | tail -n 1)
[ -n "$root_pid" ] && [ -n "$daemon_pid" ] || exit 2
kill -STOP "$daemon_pid"
touch release
for _ in $(seq 500); do grep -qs tree_started a.tree.log && break; sleep 0.01; done
sleep 0.3
[ "$CONTROL" = 1 ] || kill -STOP "$root_pid"
kill -CONT "$daemon_pid"
sleep 2
kill -CONT "$root_pid"
wait $start_pid
start_status=$?
cat error
echo "start: status $start_status; $([ -s a.tree ] && echo a || echo no) tree file"
[ -s a.tree ] && exit 0
for _ in $(seq 31); do sleep 1; daemon_pids=$(list_processes daemon); [ -n "$daemon_pids" ] || exit 0; done
"$BANYAN" log a.tree.log | cut -c12-130
echo "31 s later, $(wc -w <<<"$daemon_pids") daemons still run"
kill $daemon_pids
exit 1
