#!/bin/bash
# The user's files in /dev/shm are removed while a --reserve script runs, as by logind's RemoveIPC at a logout.
# Its later steps must run. CONTROL=1 removes nothing.
. "$(dirname "$0")/../support/namespaces.sh"
"$BANYAN" run --reserve 1 --time-limit 60 sh -c '
  [ -n "$CONTROL" ] || rm "$BANYAN_RESERVATION" || exit 2
  "$0" run -n 1 true || exit 1' "$BANYAN"
