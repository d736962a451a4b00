#!/bin/bash
# A job whose ranks have all exited releases its slots but keeps its store while its output is unread. The next job
# starts on those slots, and its fence fails at the node's limit of 20 MiB. CONTROL=1 reads the first job's output.
. "$(dirname "$0")/../support/mock_cgroup.sh"
timeout 30 "$BANYAN" start --tree a.tree --local-nodes 2 --ppn 1 || exit 2
timeout 40 "$BANYAN" run --tree a.tree -n 2 sh -c './fill_store 6 >>first_output; seq 200000; touch exited.$BANYAN_RANK' |
  { wait_until test -e reader_enabled; cat >/dev/null; } &
reader_pid=$!
read_output() { touch reader_enabled; wait $reader_pid; }
wait_until test -e exited.0 -a -e exited.1
[ "$CONTROL" = 1 ] && read_output
timeout 25 "$BANYAN" run --tree a.tree --time-limit 20 -n 2 ./fill_store 6 >output 2>&1
read_output
cat output
[ "$(grep -c success first_output)" = 2 ] || exit 2
grep -q 'limit exceeded' output && exit 1
[ "$(grep -c success output)" = 2 ] || exit 2
