#!/bin/bash
# After SIGINT, a member's bash script runs the commands that follow its interrupted step.
# CONTROL=1 runs the program in the script without a step.
. "$(dirname "$0")/../support/common.sh"
[ "$CONTROL" = 1 ] || step=("$BANYAN" run)
printf '%s\n' '"$@" sh -c "touch ready; exec sleep 20"' 'touch published' >member.sh
env --default-signal "$BANYAN" run --reserve 1 bash member.sh "${step[@]}" </dev/null & launcher_pid=$!
wait_until test -e ready
sleep 0.3; kill -INT $launcher_pid; wait $launcher_pid
[ $? = 130 ] || exit 2
[ ! -e published ] || { echo "the script has continued after SIGINT"; exit 1; }
