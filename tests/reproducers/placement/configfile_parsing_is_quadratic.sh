#!/bin/bash
# Parsing --configfile must take linear time in a word's length. CONTROL=1 splits the word.
. "$(dirname "$0")/../support/common.sh"
word_size=1000000; [ "$CONTROL" = 1 ] && word_size=100
echo -n 1 true $(head -c 1000000 /dev/zero | tr '\0' x | fold -w $word_size) | sed 's/^/-n /' >config
(ulimit -t 5; exec "$BANYAN" run --dry-run --configfile config >/dev/null); exit_status=$?
echo "status $exit_status with a limit of 5 s of CPU time; expected 0"
[ $exit_status = 0 ]
