#!/bin/bash
# Rank 0 runs the documented `model > >(gzip > log.gz)`, and rank 1's failure ends the job.
# Expected: the filter gets 5 s, so log.gz has the 1000 lines that the model wrote 1 s earlier.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
[ "${CONTROL:-0}" = 1 ] && export RANK_1_STATUS=0 || export RANK_1_STATUS=3
"$BANYAN" run -n 2 bash -c '
  if [ "$BANYAN_RANK" = 1 ]; then sleep 1; exit "$RANK_1_STATUS"; fi
  exec sh -c "seq 1000; exec sleep 3" > >(gzip > log.gz)'; exit_status=$?
line_count=$(gzip -dc log.gz | wc -l)
echo "status $exit_status; log.gz has $line_count of 1000 lines"
[ "$exit_status" = "$RANK_1_STATUS" ] || exit 2
[ "$line_count" = 1000 ] || exit 1
