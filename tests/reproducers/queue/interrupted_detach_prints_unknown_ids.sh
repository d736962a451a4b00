#!/bin/bash
# After SIGTERM, `run --detach` must have queued exactly the jobs whose ids it has printed. The signal follows the first id
# of its second batch; the remaining ids do not fit in the pipe. CONTROL=1 sends no signal.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts a --ppn 1 && "$BANYAN" nodes drain --tree a.tree a && mkfifo ids.fifo || exit 2
env -i PATH="$PATH" "$BANYAN" run --tree a.tree --detach --no-wait --output none --members 8000 -n 8000 true >ids.fifo & submitter_pid=$!
exec 3<ids.fifo
for _ in $(seq 2049); do read -r -u 3 job_id && echo "$job_id" || exit 2; done >printed.txt
expected_status=0; [ -n "$CONTROL" ] || { kill -TERM $submitter_pid; expected_status=143; }
cat <&3 >>printed.txt
wait $submitter_pid; [ $? = $expected_status ] || exit 2
"$BANYAN" jobs --tree a.tree | awk 'NR > 1 { print $1 }' | sort >queued.txt
echo "$(wc -l <printed.txt) ids were printed, and $(wc -l <queued.txt) jobs are queued"
sort printed.txt | cmp -s - queued.txt || exit 1
