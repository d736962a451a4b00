#!/bin/bash
# A script renames its run directory when it is done, with its `%t` files in it. With separate
# --output and --error and a hard limit of 4,096 open files, the daemon must not reopen them by
# path. Expected: status 0 and both lines, as in release 0.2.0.
. "$(dirname "$0")/../support/common.sh"
ulimit -n 4096 && mkdir run || exit 2
[ "${CONTROL:-0}" = 1 ] || ERROR_OPTION=--error=run/err.%t
timeout 20 "$BANYAN" run -n 1 --output run/out.%t $ERROR_OPTION \
  sh -c 'echo first; mv run finished; echo second' </dev/null
status=$?
[ -e finished/out.0 ] || exit 2
echo "status $status; finished/out.0 has $(wc -l <finished/out.0) of 2 lines"
[ "$status" = 0 ] && [ "$(cat finished/out.0)" = $'first\nsecond' ] || exit 1
