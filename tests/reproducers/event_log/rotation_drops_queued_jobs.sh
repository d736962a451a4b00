#!/bin/bash
# The log must keep `job_submitted` of every unfinished job, also after rotations. 16,000 jobs with a name of 400 characters
# wait for a drained node while other jobs fill the log. CONTROL=1 uses a name of 40 characters.
source "$(dirname "$0")/../support/common.sh"
name_length=400; [ -n "$CONTROL" ] && name_length=40
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 4 && "$BANYAN" nodes drain --tree a.tree b || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --job-name "$(printf %0${name_length}d 0)" --output none --members 16000 -n 128000 true \
  2>/dev/null | sort >queued.txt
[ "$(wc -l <queued.txt)" = 16000 ] || exit 2
for _ in {1..8}; do
  "$BANYAN" run --tree a.tree --job-name "$(printf %02000d 0)" --members 300 -n 300 true </dev/null 2>/dev/null || exit 2
done
[ "$("$BANYAN" jobs --tree a.tree | grep -c ' queued ')" = 16000 ] || exit 2
missing_count=$("$BANYAN" log --tree a.tree | awk '$2 == "job_submitted" {print $4}' | sort -u | comm -13 - queued.txt | wc -l)
echo "the log lacks $missing_count of 16000 queued jobs"
[ "$missing_count" = 0 ] || exit 1
