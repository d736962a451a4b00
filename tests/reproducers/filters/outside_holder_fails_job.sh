#!/bin/bash
# A process outside the job holds a rank's stdout, and the rank leaves a descendant that holds neither stream. Expected: status 0.
# CONTROL=1 omits the descendant.
. "$(dirname "$0")/../support/common.sh"
[ "${CONTROL:-0}" = 1 ] && descendant= || descendant='sleep 30 >/dev/null 2>&1 &'
(until [ -s rank.pid ]; do sleep 0.02; done; exec 3>"/proc/$(cat rank.pid)/fd/1"; touch opened; exec sleep 30) & holder_pid=$!
"$BANYAN" run -n 1 --filter-timeout 2 sh -c "echo \$\$ >rank.pid; until [ -e opened ]; do sleep 0.02; done; $descendant" </dev/null; exit_status=$?
kill $holder_pid
case $exit_status in 0) exit 0 ;; 125) exit 1 ;; *) exit 2 ;; esac
