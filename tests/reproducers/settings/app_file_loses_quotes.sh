#!/bin/bash
# Open MPI passes on the double quotes of an --app file. Expected: the same argument, or a refusal. CONTROL=1 quotes part of the word.
. "$(dirname "$0")/../support/common.sh"
argument='"text"'; [ "$CONTROL" = 1 ] && argument='key="text"'
echo "-np 1 echo $argument" >programs
actual=$("$BANYAN" run --app programs </dev/null); status=$?
echo "status $status, argument $actual"
[ $status = 2 ] || [ "$actual" = "$argument" ] || exit 1
echo "-np 1 echo text // a comment" >programs
[ "$("$BANYAN" run --app programs </dev/null)" = text ]
