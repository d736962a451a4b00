#!/bin/bash
# A signal spares the filter in `model > >(gzip > log.gz)`. Here the user is not root, and the
# model or the filter is execute-only. Expected: the model gets SIGTERM, and log.gz is complete.
. "$(dirname "$0")/../support/users.sh"
. "$(dirname "$0")/../support/common.sh"
prepare_work_directory
cp "$(command -v perl)" model && cp "$(command -v gzip)" gzip || exit 2
cat >model.pl <<'SCRIPT'
$SIG{TERM} = sub { print "1000\n"; exit };
print "$_\n" for 1 .. 999;
mkdir "started";
sleep 1 while 1;
SCRIPT
check_script() {
  chmod 755 model gzip && rm -rf started log.gz || exit 2
  [ "${CONTROL:-0}" = 1 ] || chmod 711 $1
  $AS_OWNER "$BANYAN" run -n 1 --time-limit 30 bash -c "$2" </dev/null >log & launcher_pid=$!
  timeout 20 sh -c 'until [ -e started ] && pgrep -x gzip; do sleep 0.1; done' >/dev/null || exit 2
  kill -TERM "$launcher_pid"
  wait "$launcher_pid"
  line_count=$(zcat -f log log.gz 2>/dev/null | wc -l)
  echo "$line_count of 1000 lines with unreadable $1: $2"
  [ "$line_count" = 1000 ] || result=1
}
result=0
check_script model './model model.pl > >(./gzip >log.gz)'
check_script gzip './model model.pl > >(./gzip >log.gz)'
check_script 'model gzip' 'exec > >(./gzip >log.gz); ./model model.pl; true'
# The model is no filter of the pipe that the daemon reads.
check_script model 'sleep 60 | ./gzip >/dev/null & ./model model.pl; true'
exit $result
