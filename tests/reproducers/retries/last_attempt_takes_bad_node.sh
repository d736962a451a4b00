#!/bin/bash
# A member's last attempt avoids the nodes on which its ensemble has only failed. Two members of 4 nodes each fail on one of 8 nodes.
# Six healthy nodes are free, but each retry takes the other member's bad node. CONTROL=1 has only one bad node.
source "$(dirname "$0")/../support/common.sh"
bad_ranks='0|4'; [ -n "$CONTROL" ] && bad_ranks=0
timeout 15 "$BANYAN" start --tree a.tree --spawn local --hosts 'n[0-7]' --ppn 1 || exit 2
timeout 15 "$BANYAN" run --tree a.tree sh -c "case \$BANYAN_RANK in $bad_ranks) touch bad.\$BANYAN_DAEMON_PID ;; esac" </dev/null || exit 2
timeout 15 "$BANYAN" run --tree a.tree --retries 1 --members 2 -n 8 sh -c 'touch started.{member}
  until [ -e started.0 ] && [ -e started.1 ]; do sleep 0.05; done; [ ! -e bad.$BANYAN_DAEMON_PID ]' </dev/null
exit_status=$?
echo "status $exit_status, expected 0"
case $exit_status in 0 | 1) exit $exit_status ;; *) exit 2 ;; esac
