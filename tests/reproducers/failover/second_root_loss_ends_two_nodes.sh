#!/bin/bash
# A tree of two nodes must survive the loss of its root and of the first candidate, which is killed as it starts.
# CONTROL=1 has three nodes.
source "$(dirname "$0")/../support/common.sh"
node_count=2; [ -n "$CONTROL" ] && node_count=3
"$BANYAN" start --tree a.tree --spawn local --hosts "n[1-$node_count]" --ppn 1 || exit 2
root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p')
daemon_pid=$("$BANYAN" run --tree a.tree --exclude "n[2-$node_count]" -n 1 printenv BANYAN_DAEMON_PID </dev/null)
[ -n "$root_pid" ] && [ -n "$daemon_pid" ] || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --exclude n1 -n 1 sleep 12) || exit 2
sleep 1
python3 - "$root_pid" "$daemon_pid" <<'EOF' || exit 2
import glob, os, signal, sys, time
files = [open(path) for path in glob.glob(f"/proc/{sys.argv[2]}/task/*/children")]
def read_children(): return {int(pid) for file in files for pid in os.pread(file.fileno(), 4096, 0).split()}
known_pids, deadline = read_children(), time.monotonic() + 3
os.kill(int(sys.argv[1]), signal.SIGKILL)
while not (new_pids := read_children() - known_pids):
    if time.monotonic() > deadline: sys.exit("node 0 started no candidate")
os.kill(new_pids.pop(), signal.SIGKILL)
EOF
"$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
"$BANYAN" log --tree a.tree 2>/dev/null | cut -c12-150
[ $wait_status = 0 ] || exit 1
