#!/bin/bash
# An attached job's stdin, a socket, is reset after its first line. `run` returns 125 for the read error, but the tree
# records status 0 and starts the dependent job. CONTROL=1 closes the socket normally.
. "$(dirname "$0")/../support/common.sh"
tree=(--tree "$WORK/a.tree")
"$BANYAN" start "${tree[@]}" --local-nodes 1 --ppn 1 || exit 2
python3 - "$BANYAN" run "${tree[@]}" -n 1 sh -c 'echo $BANYAN_JOB_ID >job_id; cat >input' <<'PYTHON' & launcher_pid=$!
import os, socket, subprocess, sys, time
writer, reader = socket.socketpair()
launcher = subprocess.Popen(sys.argv[1:], stdin=reader)
writer.send(b"first line\n")
while not os.path.exists("has_dependent") and launcher.poll() is None:
    time.sleep(0.05)
if os.environ.get("CONTROL") != "1":
    reader.send(b"x")  # closing a socket with unread data resets it
writer.close()
sys.exit(launcher.wait())
PYTHON
wait_until test -s job_id
dependent_id=$("$BANYAN" run "${tree[@]}" --detach --output none --after "$(cat job_id)" true </dev/null) || exit 2
touch has_dependent; wait "$launcher_pid"; run_status=$?
"$BANYAN" wait "${tree[@]}" "$(cat job_id)"; wait_status=$?
"$BANYAN" wait "${tree[@]}" "$dependent_id"; dependent_status=$?
echo "run: $run_status, wait: $wait_status, the dependent: $dependent_status; expected equal statuses"
[ "$run_status $run_status" = "$wait_status $dependent_status" ]
