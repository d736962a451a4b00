#!/bin/bash
# Known issue: see docs/known-issues.md.
# A node's daemon and watchdog both get SIGKILL. Within 5 s of the job's end, neither a descendant in a session of its own nor the
# --broadcast copy of the program may remain. CONTROL=1 kills only the daemon.
source "$(dirname "$0")/../support/common.sh"
cat >model <<'EOF'
#!/bin/sh
setsid sh -c 'echo $BANYAN_DAEMON_PID $$ "$0" >state; exec sleep 60' "$0" </dev/null >/dev/null 2>&1 &
wait
EOF
chmod +x model
# A cold launcher is a subreaper, and would itself kill the descendant.
"$BANYAN" start --tree a.tree --local-nodes 3 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --broadcast -n 1 ./model) || exit 2
timeout 10 sh -c 'until [ -s state ]; do sleep 0.02; done' || exit 2
read -r daemon_pid descendant_pid copy_path <state
watchdog_pid=$(ps -o ppid= -p "$daemon_pid") && [ -e "$copy_path" ] && [ ! "$copy_path" -ef model ] || exit 2
[ -z "$CONTROL" ] || watchdog_pid=
kill -STOP $daemon_pid $watchdog_pid && kill -KILL $watchdog_pid $daemon_pid || exit 2
"$BANYAN" wait --tree a.tree "$job_id"; [ $? = 125 ] || exit 2
timeout 5 sh -c 'while [ -e "/proc/$0/exe" ] || [ -e "$1" ]; do sleep 0.05; done' "$descendant_pid" "$copy_path" && exit 0
kill "$descendant_pid" && echo "the descendant was still running"
rm "$copy_path" && echo "$copy_path was not removed"
exit 1
