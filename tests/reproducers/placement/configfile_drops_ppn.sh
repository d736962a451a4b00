#!/bin/bash
# Options on the command line are the defaults of a --configfile's programs, so --ppn 2 must apply to both lines.
# CONTROL=1 repeats --ppn 2 on each line.
. "$(dirname "$0")/../support/common.sh"
option=; [ "$CONTROL" = 1 ] && option="--ppn 2"
printf '%s\n' "--nodes 2 $option echo atmosphere" "--nodes 1 $option echo ocean" > programs
"$BANYAN" run --local-nodes 3 --ppn 2 --configfile programs > output; status=$?
actual=$(sort output | uniq -c | xargs)
echo "status $status, ranks: $actual (expected 4 atmosphere 2 ocean)"
[ "$status" = 2 ] || [ "$actual" = "4 atmosphere 2 ocean" ] || exit 1
