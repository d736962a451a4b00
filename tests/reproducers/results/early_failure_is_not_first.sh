#!/bin/bash
# Rank 0 of member 0 exits with 3 at once, while its node still starts other ranks, which run for 4 s.
# Member 1 exits with 7 after 2 s. Expected: status 3, that of the first member to fail. CONTROL=1 delays the first failure by 1 s.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
export FAILURE_DELAY=${CONTROL:+1}
for attempt in 1 2 3; do
  "$BANYAN" run --members 2 -n 64 --local-nodes 2 --on-failure continue sh -c '
    case $BANYAN_MEMBER_INDEX.$BANYAN_RANK in
      0.0) [ -z "$FAILURE_DELAY" ] || sleep $FAILURE_DELAY; exit 3;;
      0.*) exec sleep 4;;
      1.*) sleep 2; exit 7;;
    esac'; exit_status=$?
  echo "status $exit_status, expected 3"
  case $exit_status in 3) ;; 7) exit 1;; *) exit 2;; esac
done
