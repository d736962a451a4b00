#!/bin/bash
# A queued job writes to the inode that its --output path had at the submission. Its dependency replaces that file,
# so the output is lost with status 0. CONTROL=1 gives the dependency another file.
. "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
submit_job() { "$BANYAN" run --tree a.tree --detach --no-wait "$@" </dev/null; }
[ "$CONTROL" = 1 ] && first_path=other_log || first_path=log
submit_job --output none sh -c 'until [ -e gate ]; do sleep 0.05; done' >/dev/null || exit 2
first_id=$(submit_job --output $first_path echo first) || exit 2
timeout 30 "$BANYAN" run --tree a.tree --after "$first_id" --output log echo second </dev/null 2>errors & launcher_pid=$!
wait_until grep -q waiting errors
touch gate; wait $launcher_pid; status=$?
echo "status $status, log has '$(cat log)', expected 'second'"
[ $status = 0 ] || exit 2
grep -qx second log || exit 1
