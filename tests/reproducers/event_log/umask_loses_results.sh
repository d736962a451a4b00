#!/bin/bash
# A umask that clears the owner's bits must affect only the ranks' files, not the event log or the
# copies of --broadcast. Needs root. CONTROL=1 uses umask 0077.
. "$(dirname "$0")/../support/common.sh"
mask=0277; [ "$CONTROL" = 1 ] && mask=0077
chown 65534 . || exit 2
run_banyan() { (umask $mask; exec setpriv --reuid 65534 --regid 65534 --clear-groups "$BANYAN" "$@"); }
run_banyan start --tree tree --local-nodes 2 || exit 2
job_id=$(run_banyan run --tree tree --detach --output /dev/null -n 1 sh -c 'exit 3')
run_banyan wait --tree tree "$job_id"; first_status=$?
run_banyan stop --tree tree && [ $first_status = 3 ] || exit 2
run_banyan wait --tree tree "$job_id"; exit_status=$?
rank_mask=$(run_banyan run --broadcast --local-nodes 2 -n 1 sh -c umask)
echo "wait after stop: status $exit_status, expected 3; umask with --broadcast: '$rank_mask', expected $mask"
[ $exit_status = 3 ] && [ "$rank_mask" = $mask ]
