#!/bin/bash
# A queued job's dependency renames the previous cycle's log. At its start the job empties the renamed file, and writes there.
# CONTROL=1 submits the job after the rename.
. "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
echo previous >log
archive_id=$("$BANYAN" run --tree a.tree --detach --output none sh -c 'until [ -e gate ]; do sleep 0.05; done; mv log archive' </dev/null) || exit 2
if [ "$CONTROL" = 1 ]; then touch gate; wait_until test -e archive; fi
timeout 30 "$BANYAN" run --tree a.tree --after "$archive_id" --output log echo next </dev/null 2>errors & launcher_pid=$!
[ "$CONTROL" = 1 ] || wait_until grep -q waiting errors
touch gate; wait $launcher_pid || exit 2
echo "archive has '$(cat archive)', expected 'previous'; log has '$(cat log 2>/dev/null)', expected 'next'"
[ "$(cat archive)" = previous ] && grep -qsx next log || exit 1
