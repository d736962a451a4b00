#!/bin/bash
# After over 4,096 refused puts, a rank cannot read its own fenced key. CONTROL=1 makes 2,000 puts.
. "$(dirname "$0")/../support/common.sh"; compile_program many_refused_puts
put_count=6000; [ "$CONTROL" = 1 ] && put_count=2000
"$BANYAN" run --time-limit 30 -n 1 --store-limit 4M ./many_refused_puts $put_count
