#!/bin/bash
# A job succeeds at its retry, and its rerun at the first attempt. log.0.retry1 still has the earlier run's result, so it appears
# to be the rerun's last attempt. CONTROL=1 lets the first run succeed without a retry.
. "$(dirname "$0")/../support/common.sh"
run_job() {  # LABEL FAILURE_COUNT
  "$BANYAN" run --time-limit 20 --local-nodes 2 -n 1 --retries 1 --output log.%t \
    sh -c '[ "$BANYAN_RETRY_COUNT" -ge "$1" ] && echo "result of the $0 run"' "$@" </dev/null || exit 2
}
run_job first "$([ "$CONTROL" = 1 ] && echo 0 || echo 1)"
run_job second 0
grep -H . log.*
grep -q second log.0 || exit 2
! grep -q first log.*
