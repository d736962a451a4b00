#!/bin/bash
# A resident tree's port range has a port for each node, the root, a successor, and the one more that a backup needs.
# Each of two attached jobs starts a backup, which takes a port. When the root freezes, no successor can listen.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program table_writer
"$BANYAN" start --tree tree --local-nodes 20 --port-range 20000-20022 >/dev/null || exit 2
[ "$CONTROL" = 1 ] && mode=collect || mode=stream
touch start_fence
for job_index in 0 1; do
  timeout 100 "$BANYAN" run --tree tree --ppn 1 --fence-data $mode ./table_writer 8192 >>out 2>&1 &
  launcher_pids[job_index]=$!
done
wait_until has_line_count fence 40
root_pid=$("$BANYAN" status --tree tree --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["trees"][0]["root_pid"])')
signal_processes STOP $root_pid
sleep 15
echo "$(cut -d' ' -f2 fence | sort -u | while read -r pid; do [ -d "/proc/$pid" ] && echo; done | wc -l) of 20 daemons are alive"
touch finish
failure_count=0
for pid in "${launcher_pids[@]}"; do wait "$pid" || failure_count=$((failure_count + 1)); done
echo "$failure_count of 2 jobs failed: $(head -1 out)"
[ $failure_count = 0 ]
