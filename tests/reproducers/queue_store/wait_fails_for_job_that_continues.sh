#!/bin/bash
# The four highest of seven nodes, with a detached job, are suspended for 60 s. A `wait` for that job must not report
# a failure if the job then finishes with 0. CONTROL=1 suspends them for 2 s.
. "$(dirname "$0")/../support/namespaces.sh"
"$BANYAN" start --tree a.tree --local-nodes 7 --ppn 1 && "$BANYAN" nodes drain --tree a.tree --node-indexes 0-2 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --output none -n 4 python3 -c '
import os, time
with open("pids", "a") as file: print(os.getpid(), os.getppid(), file=file)
while not os.path.exists("release"): time.sleep(0.1)
with open("finished", "a") as file: print(os.getpid(), file=file)') || exit 2
wait_until has_line_count pids 4
daemon_pids=$(cut -d' ' -f2 pids | paste -sd,)
pids="${daemon_pids//,/ } $(ps -o pid=,comm= --ppid "$daemon_pids" | awk '$2 != "banyan" { print $1 }')"
pids+=" $(ps -o pid=,comm= -p "$(ps -o ppid= -p "$daemon_pids" | xargs | tr ' ' ,)" | awk '$2 == "banyan-watchdog" { print $1 }')"
"$BANYAN" wait --tree a.tree "$job_id" & wait_pid=$!
sleep 1
signal_processes STOP $pids
if is_control; then sleep 2; else sleep 60; fi
signal_processes CONT $pids
sleep 10; touch release
wait $wait_pid; first_status=$?
poll_command 20 has_line_count finished 4
timeout 40 "$BANYAN" wait --tree a.tree "$job_id"; second_status=$?
finished_count=$(cat finished 2>/dev/null | wc -l)
"$BANYAN" log --tree a.tree | grep 'tree_st\|job_finished\|root_elected' | cut -c12-200
echo "the first wait returned $first_status, the second $second_status; $finished_count of 4 ranks have finished"
[ $first_status = 125 ] && [ "$finished_count" = 4 ] && exit 1
exit 0
