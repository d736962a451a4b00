#!/bin/bash
# Known issue: see docs/known-issues.md.
# Past a full store, a rank alternately gets the 2 KB values of two ranks with 3 MB each. The daemon's 4 MiB buffer holds
# only one of them, so each get transfers all values of its owner again. The control reads one owner after the other.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program alternating_reader
key_count=1500
timeout 60 "$BANYAN" run --local-nodes 64 --ppn 1 --fence-data stream --store-limit $((key_count * 4096)) --report report.json \
  ./alternating_reader $key_count >out 2>err
exit_status=$?
[ $exit_status = 124 ] && { echo "$((2 * key_count)) gets did not finish within 60 s"; exit 1; }
[ $exit_status = 0 ] || { cat out err; exit 2; }
received_mb=$(python3 -c 'import json; print(json.load(open("report.json"))["totals"]["bytes_received"] // 10**6)') || exit 2
echo "$((2 * key_count)) gets of 6 MB in all took $(cat out) s; the daemons received $received_mb MB"
# The 16 copies of the table are 200 MB.
[ "$received_mb" -lt 1000 ]
