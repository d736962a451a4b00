#!/bin/bash
# After an upgrade, `wait` must return the results in an event log of release 0.2.0, which has no exit_status field.
# It must not guess: job 3 has a name that resembles a status, and job 4 two results. CONTROL=1 adds the field for jobs 1 and 2.
source "$(dirname "$0")/../support/common.sh"
umask 077
log_result() {
  echo '{"time":"2027-01-09T10:43:26.791678Z","type":"job_finished","job_id":"'"$1"'","nodes":"0","hosts":"n0",'"${CONTROL:+$3}"'"message":"'"$2"'","source":"n0:14815"}' >>a.tree.log
}
log_result 1 'true (member 0): status 0' '"exit_status":0,'
log_result 2 'sh (member 0): status 17: rank 0 on n0 (node 0) exited with status 17' '"exit_status":17,'
log_result 3 'a (member 0): status 0: b (member 0): status 1: rank 0 on n0 (node 0) exited with status 1'
log_result 4 'true (member 0): status 0'
log_result 4 'true (member 0): status 124: the time limit expired'
statuses=$(for job_id in 1 2 3 4; do "$BANYAN" wait --tree a.tree $job_id; echo -n "$? "; done)
echo "statuses: $statuses(expected 0 17 125 125)"
[ "$statuses" = '0 17 125 125 ' ] || exit 1
