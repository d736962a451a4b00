#!/bin/bash
# The launcher's output exceeds a quota on a file system that, like NFS, reports it at close. `wait` and the event log must give 125,
# as `run` does. Needs root and /dev/fuse. CONTROL=1 stays within the quota, and expects 0.
if [ -z "$IN_NAMESPACE" ]; then
  unshare --mount --pid --fork true || exit 2
  IN_NAMESPACE=1 exec unshare --mount --pid --fork --mount-proc --kill-child "$0"
fi
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
mkdir quota && python3 "$SUPPORT/quota_file_system.py" "$PWD/quota" 2>/dev/null || exit 2
"$BANYAN" start --tree a.tree --local-nodes 2 || exit 2
if [ "$CONTROL" = 1 ]; then line_count=1000 expected_status=0; else line_count=100000 expected_status=125; fi
result=0
check_status() {
  echo "$1: status $2; expected $expected_status"
  [ "$2" = $expected_status ] || result=1
}
for tree_option in --tree=a.tree --local-nodes=2; do
  for destination in option redirection; do
    rm -f events
    command=("$BANYAN" run $tree_option --log events -n 2)
    if [ $destination = option ]; then "${command[@]}" --output quota/log seq $line_count; else "${command[@]}" seq $line_count >quota/log; fi
    check_status "run $tree_option, $destination" $?
    check_status "its event" "$(sed -n '/"job_finished"/s/.*status \([0-9]*\).*/\1/p' events)"
    [ $tree_option = --tree=a.tree ] || continue
    "$BANYAN" wait --tree a.tree "$(sed -n 's/.*"job_finished","job_id":"\([0-9]*\)".*/\1/p' events)"
    check_status wait $?
  done
done
umount quota
exit $result
