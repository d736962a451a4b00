#!/bin/bash
# As pmix/peer_abort_replaces_wrapped_exit.sh, but the program does not descend from its rank's process.
# Expected: status 43. CONTROL=1 keeps it a descendant.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi5
cat >job.sh <<'SCRIPT'
echo "$BANYAN_DAEMON_PID" >"daemon.$BANYAN_RANK"
exit "$({ ./mpi_steps init ring 1/print:ready 1/sleep:1 1/exit:43 ring finalize >&2; echo $?; } & [ "$CONTROL" != 1 ] || wait)"
SCRIPT
"$BANYAN" run --pmix-client system --local-nodes 2 --time-limit 60 sh -c 'sh job.sh; status=$?; sleep 0.1; exit $status' 2>output & launcher_pid=$!
for _ in $(seq 1000); do grep -q ready output && break; sleep 0.05; done
server_pid=$(pgrep -P "$(cat daemon.1)" -x banyan-pmix) || exit 2
kill -STOP "$server_pid"; sleep 1.5; kill -CONT "$server_pid" 2>/dev/null
wait "$launcher_pid"
status=$?
echo "exit status $status, expected 43"
case $status in 43) exit 0 ;; 14) exit 1 ;; *) exit 2 ;; esac
