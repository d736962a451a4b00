#!/bin/bash
# A job whose time limit expires while it waits for a retry must keep its size and hosts in the report and in `jobs`.
# CONTROL=1 omits the node's loss, so the limit expires while the job runs.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 4 --ppn 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --retries 1 --time-limit 4 -n 2 \
  --on-failure abort sh -c 'echo $BANYAN_DAEMON_PID >daemon$BANYAN_RANK.pid; exec sleep 20') || exit 2
sleep 1
[ -s daemon1.pid ] || exit 2
[ -n "$CONTROL" ] || kill -KILL "$(cat daemon1.pid)"
"$BANYAN" wait --tree a.tree --report report.json "$job_id"
"$BANYAN" jobs --tree a.tree --json >jobs.json && [ -s report.json ] || exit 2
python3 - <<'EOF'
import json, sys
report, job = json.load(open("report.json")), json.load(open("jobs.json"))["jobs"][0]
print({key: report[key] for key in ("attempt_count", "rank_count", "node_count", "dead_ranks", "peak_memory_bytes")}, "nodes in jobs:", job["nodes"])
sys.exit(0 if (report["rank_count"], report["node_count"], len(job["nodes"])) == (2, 2, 2) else 1)
EOF
