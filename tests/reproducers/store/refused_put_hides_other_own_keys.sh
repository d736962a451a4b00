#!/bin/bash
# After a put that the store refuses, the rank's gets of its other keys fail too, even of fenced ones.
. "$(dirname "$0")/../support/common.sh"
compile_program refused_put_hides_other_own_keys
"$BANYAN" run --time-limit 30 -n 1 --store-limit 4M ./refused_put_hides_other_own_keys >output 2>&1
exit_status=$?
cat output
grep -q BUG output && exit 1
[ $exit_status = 0 ] || exit 2
