#!/bin/bash
# Known issue: a paused daemon cannot tell whether an exit has preceded an abort.
# Rank 1 exits with 3, 80 ms after rank 0's abort and while its own daemon is paused. The job's status must be 42. CONTROL=1 lets it exit
# before the abort, and expects 3. Every process of banyan observes the same events in both cases, so only one of them can pass.
source "$(dirname "$0")/../support/first_cause.sh"
mkfifo trigger.0 trigger.1 reply
exec 3<>reply
cat >rank.sh <<'END'
echo "cmd=init pmi_version=1 pmi_subversion=1" >&$PMI_FD; read -r <&$PMI_FD
echo $$ >pid.$BANYAN_RANK; echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK
read -r <trigger.$BANYAN_RANK
[ $BANYAN_RANK = 0 ] || exit 3
echo "cmd=abort exitcode=42" >&$PMI_FD; echo >reply
read -r <trigger.0
END
"$BANYAN" run --local-nodes 2 -n 2 --time-limit 20s bash rank.sh </dev/null & launcher_pid=$!
for rank in 0 1; do wait_until test -s daemon.$rank; done
daemon_pid=$(<daemon.1) rank_pid=$(<pid.1)
kill -STOP "$daemon_pid"; wait_until is_daemon_stopped 1

# These start no process, because the pause must end within 250 ms of the abort.
abort_rank_0() { echo >trigger.0; read -r -u 3; read -r -u 3 -t 0.08; }
exit_rank_1() { echo >trigger.1; until read -r _ _ state _ <"/proc/$rank_pid/stat"; [ "$state" = Z ]; do :; done; }
if [ "$CONTROL" = 1 ]; then exit_rank_1; abort_rank_0; expected_status=3; else abort_rank_0; exit_rank_1; expected_status=42; fi
kill -CONT "$daemon_pid"
wait $launcher_pid; status=$?
echo "status $status; expected $expected_status"
case $status in "$expected_status") exit 0 ;; 3 | 42) exit 1 ;; *) exit 2 ;; esac
