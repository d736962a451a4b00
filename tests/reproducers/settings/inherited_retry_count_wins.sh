#!/bin/bash
# A driver job with --retries starts a model with --retries. The model succeeds at its second attempt, which it
# recognizes by getenv("BANYAN_RETRY_COUNT"). CONTROL=1 gives the driver no --retries.
source "$(dirname "$0")/../support/common.sh"
cat >model.c <<'END'
#include <stdio.h>
#include <stdlib.h>
int main(void) { const char* count = getenv("BANYAN_RETRY_COUNT"); printf("BANYAN_RETRY_COUNT=%s\n", count); return atoi(count) != 1; }
END
cc model.c -o model || exit 2
"$BANYAN" start --tree a.tree --local-nodes 2 --ppn 2 || exit 2
driver_options='--retries 1'; [ -n "$CONTROL" ] && driver_options=
"$BANYAN" run --tree a.tree -n 1 $driver_options sh -c '"$0" run --tree a.tree -n 1 --retries 2 ./model 2>/dev/null; echo $? >status' "$BANYAN" </dev/null || exit 2
echo "the model's status is $(cat status)"
[ "$(cat status)" = 0 ] || exit 1
