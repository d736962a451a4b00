#!/bin/bash
# The quota of an NFS-like file system is exceeded for 2 s, in which a detached job ends. Much later
# a queued job without --retries starts, and the tree loses power. After the resume that job must not run
# again. CONTROL=1 never exceeds the quota.
. "$(dirname "$0")/../support/two_users.sh"
mkdir server home && python3 "$SUPPORT/write_behind_file_system.py" server home "$WORK/is_full" || exit 2
TREE=$WORK/home/tree
submit_job() { "$BANYAN" run --tree "$TREE" --detach --no-wait --stdin none -n 1 sh -c "$1" || exit 2; }
"$BANYAN" start --tree "$TREE" --ppn 1 >/dev/null || exit 2
"$BANYAN" wait --tree "$TREE" "$(submit_job true)" || exit 2
short_job=$(submit_job 'until [ -e end ]; do sleep 0.05; done')
sleep 1
[ -n "$CONTROL" ] || touch is_full
touch end; sleep 2; rm -f is_full
"$BANYAN" wait --tree "$TREE" "$short_job" || exit 2
sleep 40  # longer than the root's longest interval between attempts
submit_job 'until [ -e release ]; do sleep 0.05; done' >/dev/null
long_job=$(submit_job 'echo started >>starts; [ -e resumed ] || sleep 100')
touch release; wait_until test -s starts; sleep 1
ls server/tree.queue | xargs
# All of these processes are in the private PID namespace.
tree_pids=$(pgrep '^banyan'); [ -n "$tree_pids" ] || exit 2
kill -STOP $tree_pids; kill -KILL $tree_pids; sleep 1; touch resumed
"$BANYAN" start --tree "$TREE" --ppn 1 --resume >/dev/null || exit 2
"$BANYAN" wait --tree "$TREE" "$long_job"; status=$?
"$BANYAN" stop --tree "$TREE"
echo "the job has started $(wc -l <starts) time(s), and has status $status"
[ "$(wc -l <starts)" = 1 ] || exit 1
