#!/bin/bash
# The report and the trace of a job on a resident tree must have the phases of its fence.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
compile_program output_fence
options=(--local-nodes 4)
[ "${CONTROL:-0}" = 1 ] || { "$BANYAN" start --tree a.tree --local-nodes 4 || exit 2; options=(--tree a.tree); }
"$BANYAN" run "${options[@]}" -n 4 --report report.json --trace trace.json ./output_fence || exit 2
python3 -c 'import json; print("phases:", list(json.load(open("report.json"))["phases"]))'
grep -q fence_1_completed report.json && grep -q fence_1_completed trace.json || exit 1
