#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# Without a fence, rank 0 starts gets of two keys that rank 1 commits 0.5 s apart. The second fails with the response to
# the first. CONTROL=1 starts the get of the later key first.
. "$(dirname "$0")/../support/mpi.sh"
keys=(first1 second1); [ "$CONTROL" = 1 ] && keys=(second1 first1)
for library in system openmpi5; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 30 --local-nodes 2 ./pmix_steps init "${keys[@]/#/0/start_get:1:}" \
    1/sleep:0.3 1/put:first 1/sleep:0.5 1/put:second 1/sleep:0.3 fence finalize >>output 2>&1 || exit 2
done
cat output
[ "$(grep -c 'status=0' output)" = 4 ]
