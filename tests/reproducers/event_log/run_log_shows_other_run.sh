#!/bin/bash
# `banyan log FILE` must print only the events of the run that wrote FILE. CONTROL=1 keeps the earlier log as FILE.old.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
suffix=1; [ -n "$CONTROL" ] && suffix=old
"$BANYAN" run -n 1 --log events false && exit 2
mv events events.$suffix && "$BANYAN" run -n 1 --log events true || exit 2
"$BANYAN" log events | grep job_finished | tee results
[ "$(wc -l <results)" -eq 1 ] || exit 1
