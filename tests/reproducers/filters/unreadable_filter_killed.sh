#!/bin/bash
# An unprivileged daemon cannot read /proc/PID/fd of a filter that is execute-only or set-ID, and
# kills it after 1 s, with status 0 and no warning. CONTROL=1: the filter's file is readable.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cc -x c - -o filter <<'END' || exit 2
#include <stdio.h>
#include <unistd.h>
int main(void) { long size = 0; while (getchar() != EOF) ++size; sleep(3); printf("%ld", size); }
END
chmod 711 filter; [ -n "$CONTROL" ] && chmod 755 filter
$AS_OWNER "$BANYAN" run -n 1 bash -c 'seq 1000 > >(exec ./filter > result 2>&1)' 2>stderr; status=$?
echo "status $status, stderr '$(cat stderr)', result '$(cat result)' (expected 3893)"
[ "$(cat result)" = 3893 ]
