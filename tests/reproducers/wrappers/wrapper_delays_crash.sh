#!/bin/bash
# A libbanyan program is killed, and its wrapper runs another command. The fence must fail within 10 s.
# CONTROL=1 omits that command.
source "$(dirname "$0")/../support/common.sh"; compile_program wrapped_crash
script='./wrapped_crash; sleep 12'; [ "$CONTROL" = 1 ] && script='./wrapped_crash; exit'
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 sh -c "$script" >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'fence status 1' output || exit 2
