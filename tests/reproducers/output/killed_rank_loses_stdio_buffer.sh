#!/bin/bash
# Known issue: see docs/known-issues.md.
# A C program without MPI prints a line and aborts. Expected: the line arrives, as under Open MPI's
# mpirun. CONTROL=1 uses --unbuffered.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
cc -x c - -o model <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
int main(void) { puts("line"); abort(); }
END
ulimit -c 0
[ "${CONTROL:-0}" = 1 ] && options=(--unbuffered) || options=()
output=$("$BANYAN" run -n 1 "${options[@]}" ./model)
echo "the output is '$output'"
[ "$output" = line ] || exit 1
