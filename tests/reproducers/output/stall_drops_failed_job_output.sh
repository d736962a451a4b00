#!/bin/bash
# Output is discarded only after a signal, `kill` or the time limit. The file system of a cold run's %t file stalls for at most 21 s,
# during which the rank prints its diagnosis and fails. CONTROL=1 omits the stall.
source "$(dirname "$0")/../support/disk.sh"
"$BANYAN" run -n 1 --output 'disk/log.%t' bash -c 'touch started; until [ -e released ]; do sleep 0.02; done
  seq 50000; echo "the cause of the failure" >&2; exit 3' </dev/null 2>run.err &
launcher_pid=$!
wait_until test -e started
[ -n "$CONTROL" ] || fsfreeze --freeze disk || exit 2
touch released
wait_for_exit 21 $launcher_pid
[ -n "$CONTROL" ] || fsfreeze --unfreeze disk
wait $launcher_pid
echo "status $?; the file has $(wc -l <disk/log.0) of 50001 lines; stderr: $(cat run.err)"
grep -q cause disk/log.0 || grep -q output run.err || exit 1
