#!/bin/bash
# The user is not root, and a model with a signal handler reads a finished pipe below an execute-only
# wrapper. Expected: the model gets SIGUSR1 and SIGTERM. CONTROL=1 makes the wrapper readable.
. "$(dirname "$0")/../support/users.sh"
. "$(dirname "$0")/../support/common.sh"
prepare_work_directory
cp "$(command -v perl)" wrapper || exit 2
[ "${CONTROL:-0}" = 1 ] || chmod 711 wrapper
echo '$SIG{USR1} = $SIG{TERM} = sub {}; system @ARGV' >wrapper.pl
cat >model.pl <<'SCRIPT'
@input = <STDIN>;
$SIG{USR1} = sub { mkdir "checkpoint.usr1" };
$SIG{TERM} = sub { mkdir "checkpoint.term"; exit };
mkdir "started";
sleep 1 while 1;
SCRIPT
$AS_OWNER "$BANYAN" run -n 1 --time-limit 20 bash -c \
  'trap : USR1 TERM; echo input | ./wrapper wrapper.pl perl model.pl' </dev/null &
launcher_pid=$!
timeout 15 sh -c 'until [ -e started ]; do sleep 0.1; done' || exit 2
kill -USR1 "$launcher_pid"
timeout 2 sh -c 'until [ -e checkpoint.usr1 ]; do sleep 0.1; done'
kill -TERM "$launcher_pid"
wait "$launcher_pid"
checkpoint_count=$(find . -name 'checkpoint.*' | wc -l)
echo "the model handled $checkpoint_count of 2 signals"
[ "$checkpoint_count" = 2 ] || exit 1
