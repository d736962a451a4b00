#!/bin/bash
# A retry runs "on other nodes if there are any", also if the first attempt needs only some hosts. CONTROL=1 uses a resident tree.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
options=(--spawn local --hosts 'a,b,c')
if [ -n "$CONTROL" ]; then
  "$BANYAN" start --tree a.tree "${options[@]}" || exit 2
  options=(--tree a.tree)
fi
"$BANYAN" run "${options[@]}" -n 1 --retries 2 --log events false && exit 2
[ "$(grep job_started events | grep -c '"hosts":"a"')" -eq 1 ] || exit 1
